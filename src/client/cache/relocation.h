// Moves the cache's blocks off a device that is being drained, the most recently used first.
//
// A block is copied whole, and its place in the index then names the copy. No entry changes, so a move races
// with no set, delete or clear.
#pragma once

#include <deque>
#include <future>

#include "client/cache/block_holder.h"
#include "client/cache/sharing/lender.h"

namespace tenure::cache {

class Relocation {
 public:
  Relocation(Worker& worker, BlockHolder& holder, Store& store, const Lender& lender)
      : worker_(worker), holder_(holder), store_(store), lender_(lender) {}

  // REQUIRES: the coldest come first.
  void add(std::span<const BlockId> ids);
  // It never waits. True while there is more to do. Blocks for which there is no room are evicted.
  bool step();

 private:
  struct Move {
    BlockId id{};
    Permit from;
    std::optional<Claim> copy;
    bool failed = false;  // for another reason than a lack of room
  };
  using Moves = std::vector<Move>;

  static Moves copy(Worker& worker, Moves moves);
  bool still_holds(const Move& move) const { return store_.holds(move.id, move.from); }
  void keep_within_reach_of_deletes(Moves& moves);
  void finish(Moves moves);
  void drop_undrained();
  void evict_coldest();

  Worker& worker_;
  BlockHolder& holder_;
  Store& store_;
  const Lender& lender_;
  std::deque<Move> waiting_;  // the coldest first
  Moves frozen_;              // until their writers have finished, or been given up
  std::future<Moves> copying_;
  Instant added_at_{};
  Instant moved_at_{};
  Instant outage_at_{};
  Instant made_way_at_{};
  Instant try_again_at_{};
  size_t next_eviction_ = 1;  // blocks
};

}  // namespace tenure::cache
