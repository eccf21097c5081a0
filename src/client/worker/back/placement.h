// Chooses the blocks of one device that a claim will try for. docs/placement.md gives the whole picture.
//
// Its aims, in order: a claim finds its candidates at hand, and so takes one round trip; no two workers try
// for the same block; long stretches stay free; and a refusal is as quick as a grant.
#pragma once

#include "client/worker/back/finder.h"
#include "core/protocol/picking.h"
#include "tenure/error.h"

namespace tenure::worker {

class Placement {
 public:
  explicit Placement(DeviceSession& session) : session_(session) {}

  // Appends candidates to `out` and makes them mine, if they are at hand. The caller sends their CASes at
  // once.
  bool take(const Need& need, Entries& out);
  bool has_at_hand(const Need& need) {
    return is_turn_of(search_for(need), need) && search_for(need).found.lasts(need.blocks, need.since);
  }
  // Call it after sending those CASes, so that they go first.
  void look_ahead(Instant now);
  // The worker's claims are moving here from that device.
  void take_over(const Placement& other, Instant now);

  // Awaitable. It searches until it can do as `take` does or can say why not, or until `wanted` is false.
  struct Gather {
    bool await_ready() { return placement.settle(*this); }
    void await_suspend(std::coroutine_handle<> coroutine);
    std::optional<Failure> await_resume() const { return failure; }

    Placement& placement;
    const Need need;
    Entries& out;
    absl::FunctionRef<bool()> wanted;
    std::optional<Failure> failure{};
    std::coroutine_handle<> waiter{};
  };
  Gather find(const Need& need, Entries& out, absl::FunctionRef<bool()> wanted) {
    return {*this, need, out, wanted};
  }
  void sent(Instant now) { look_ahead(now); }
  void missed(const Need& need, BlockCount blocks) {
    if (need.contiguous) finder_.note_lost_race();
    if (blocks == need.blocks && std::exchange(missed_since_, need.since) == need.since)
      search_for(need).found.clear();
  }

  void freed(std::span<const TableEntry> freed);
  // Whether it has just freed blocks of a scarce device. The next claim may then add to them from the last
  // blocks.
  bool has_evicted(const Need& need) const { return need.since < evicted_until_; }
  // The worker has been asked to give these back, so until then it claims them only if nothing else is free.
  void avoid(std::span<const PoolBlock> blocks, Instant until) { finder_.avoid(blocks, until); }

  bool avoids(Block block) const { return finder_.avoids(block); }

  BlockCount free() const { return space_.free(); }
  // Asks the device how much is free.
  void probe();
  const FreeSpace& space() const { return space_; }
  FreeSpace& space() { return space_; }

 private:
  // The candidates, and the claims that wait for more, of one kind.
  struct Search {
    Candidates found;
    std::deque<Gather*, Recycling<Gather*>> waiters{};
    std::vector<Task<>> looks{};
    BlockCount waiting = 0;          // how many blocks the waiters need
    BlockCount coming = 0;           // how many blocks the looks under way are for
    Finder::RunLength ahead{};       // what to find for later claims, until a look has done so
    Duration life = Mark::kLongest;  // of the marks on those
    BlockCount largest = 0;          // of the recent claims
  };

  Search& search_for(const Need& need) {
    return need.contiguous ? runs_ : need.blocks > kLargestSmall ? large_ : small_;
  }
  // Scattered claims are served in turn, or small ones would keep taking what was found for a larger.
  bool is_turn_of(const Search& search, const Need& need) const {
    return &search == &runs_ || search.waiters.empty() || &search.waiters.front()->need == &need;
  }
  BlockCount most_ahead() const;
  bool settle(Gather& claim);
  void settle_waiters(Search& search);
  BlockCount shortfall(const Search& search) const;
  void start(Search& search, bool ahead);
  Task<> look(Search& search, bool ahead);
  Task<std::optional<Batches>> find_runs(Reach reach, bool ahead);

  DeviceSession& session_;
  FreeSpace space_{session_};
  Finder finder_{session_, space_};
  BlockCount taken_ = 0;  // by small claims, since counted_at_
  Instant counted_at_;
  BlockCount last_run_ = 0;  // not yet looked ahead for
  Instant evicted_until_;
  Instant missed_since_;
  Search small_{{session_, space_, false}};
  Search large_{.found{session_, space_, false}, .life = Mark::kLongest / 8};
  Search runs_{{session_, space_, true}};
  Task<std::optional<Reply>> probing_;
};

}  // namespace tenure::worker
