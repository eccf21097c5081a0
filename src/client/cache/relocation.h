// Moves the cache's blocks off a device that is being drained, the most recently used first.
//
// A block is copied whole, and its place in the index then names the copy. No entry changes, so a move races
// with no set, delete or clear.
//
// A lack of room is no reason to evict. The blocks that wait count in the cache's demand, so the managers
// give it a share of the devices that stay, and have others make that room. It gives up only what lies above
// that share. With no manager, or while a device that may have room is away, it has no share, and waits.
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

  // `asked` may name more, that are claimed and not yet the store's. REQUIRES: the coldest come first.
  void add(std::span<const BlockId> ids, std::span<const uint64_t> asked);
  // It never waits. True while there is more to do.
  bool step();

 private:
  struct Move {
    BlockId id{};
    Permit from;
    std::optional<Claim> copy;
    bool failed = false;  // for another reason than a lack of room
    bool met_quota = false;
  };
  using Moves = std::vector<Move>;
  // Of the blocks above the share, at each of the latest refusals.
  struct Excess {
    BlockCount least = 0;
    Duration lasted{};  // without this process's own pauses
  };

  static Moves copy(Worker& worker, Moves moves, std::optional<Era> target);
  std::optional<Era> choose_target() const;
  bool still_holds(const Move& move) const { return store_.holds(move.id, move.from); }
  void keep_within_reach_of_deletes(Moves& moves);
  void finish(Moves moves);
  void drop_undrained();
  BlockCount above_share(bool met_quota) const;
  void shrink_to_share(bool met_quota);

  Worker& worker_;
  BlockHolder& holder_;
  Store& store_;
  const Lender& lender_;
  std::deque<Move> waiting_;  // the coldest first
  Moves frozen_;              // until their writers have finished, or been given up
  std::future<Moves> copying_;
  std::set<PoolBlock> asked_while_copying_;
  Instant added_at_{};
  Instant moved_at_{};
  Instant tried_at_{};
  std::optional<Excess> excess_;
  Instant made_way_at_{};
  Instant try_again_at_{};
  bool makes_way_ = false;  // its debt is for a quota, and so does not follow the share
  bool states_demand_ = false;
};

}  // namespace tenure::cache
