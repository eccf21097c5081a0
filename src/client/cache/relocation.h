// Moves the cache's blocks off a device that is being drained, the most recently used first.
//
// A block is copied whole, and its place in the index then names the copy. No entry changes, so a move races
// with no set, delete or clear.
#pragma once

#include <deque>
#include <future>

#include "client/cache/block_holder.h"
#include "client/cache/departure.h"

namespace tenure::cache {

class Relocation {
 public:
  Relocation(Worker& worker, BlockHolder& holder, Store& store, const Lender& lender, DrainReporter& reporter)
      : worker_(worker), holder_(holder), store_(store), lender_(lender), reporter_(reporter) {}

  // `asked` may name more, that are claimed and not yet the store's. REQUIRES: the coldest come first.
  void add(std::span<const BlockId> ids, std::span<const uint64_t> asked);
  // It never waits. True while there is more to do. Blocks for which there is no room are evicted.
  bool step();
  // To be called before the cache gives up these blocks for others' claims.
  void note_shortage(std::span<const BlockId> given_up);
  // The keeper ends. A later drain's command may find no count to start from, so only a drain that is under
  // way leaves its count to the next keeper.
  void suspend();

 private:
  struct Move {
    BlockId id{};
    Permit from;
    std::optional<Claim> copy;
    bool failed = false;  // for another reason than a lack of room
    bool met_quota = false;
  };
  using Moves = std::vector<Move>;

  static Moves copy(Worker& worker, Moves moves, std::optional<Era> target);
  std::optional<Era> choose_target() const;
  bool still_holds(const Move& move) const { return store_.holds(move.id, move.from); }
  void keep_within_reach_of_deletes(Moves& moves);
  void finish(Moves moves);
  void drop_undrained();
  void judge_failure(bool failed, bool met_quota);
  using Cause = uint32_t DrainReport::Dropped::*;
  void report(const std::set<BlockId>& ids, Cause cause, bool only_shared = false);
  // False if no block on a device that serves is colder than those that wait.
  bool evict_colder_elsewhere(const std::map<uint64_t, bool>& drains);
  void evict_coldest(size_t count);
  void evict(const std::set<BlockId>& ids);

  Worker& worker_;
  BlockHolder& holder_;
  Store& store_;
  const Lender& lender_;
  DrainReporter& reporter_;
  std::deque<Move> waiting_;  // the coldest first
  Moves frozen_;              // until their writers have finished, or been given up
  std::future<Moves> copying_;
  std::set<PoolBlock> asked_while_copying_;
  Instant added_at_{};
  Instant moved_at_{};
  Instant tried_at_{};
  Duration refused_for_{};  // since the last move, without this process's own pauses
  Instant made_way_at_{};
  Instant try_again_at_{};
  size_t next_eviction_ = 1;  // blocks
  bool has_yielded_ = false;  // to a drained host's offers
};

}  // namespace tenure::cache
