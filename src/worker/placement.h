// Chooses the blocks of one device that a claim will try for. docs/placement.md gives the whole picture.
//
// Its aims, in order: a claim finds its candidates at hand, and so takes one round trip; no two workers try
// for the same block; long stretches stay free; and a refusal is as quick as a grant.
#pragma once

#include <absl/functional/function_ref.h>

#include <numeric>

#include "tenure/error.h"
#include "worker/candidates.h"
#include "worker/free_space.h"

namespace tenure::worker {

class Placement {
  struct Search;

 public:
  // A larger scattered claim is not read ahead for, and goes among the runs, away from small claims.
  static constexpr BlockCount kLargestSmall = 2 * kSegmentBlocks;

  static bool is_small(const Need& need) { return !need.contiguous && need.blocks <= kLargestSmall; }

  explicit Placement(Port& port) : port_(port), space_(port.layout().blocks) {}

  // Appends candidates to `out` and makes them mine, if they are at hand. The caller sends their CASes at
  // once.
  bool take(const Need& need, Entries& out);
  bool has_at_hand(const Need& need) { return search_for(need).found.lasts(need.blocks, need.since); }
  bool has_evicted(const Need& need) const { return need.since < evicted_until_; }
  void take_over(const Placement& other, Instant now);
  // Call it after sending those CASes, so that they go first.
  void look_ahead(Instant now);

  // Awaitable. It searches until it can do as `take` does or can say why not, or until `wanted` is false.
  class Gather {
   public:
    Gather(Placement& placement, const Need& need, Entries& out, absl::FunctionRef<bool()> wanted)
        : placement_(placement), need_(need), out_(out), wanted_(wanted) {}
    bool await_ready() { return placement_.settle(*this); }
    void await_suspend(std::coroutine_handle<> waiter);
    std::optional<Failure> await_resume() const { return failure_; }

   private:
    friend class Placement;
    Placement& placement_;
    const Need need_;
    Entries& out_;
    absl::FunctionRef<bool()> wanted_;
    std::optional<Failure> failure_;
    std::coroutine_handle<> waiter_;
  };

  // A candidate's CAS missed. The others are probably as stale.
  void note_refusal() { refused_at_ = port_.runtime().now(); }
  void missed(const Need& need) { search_for(need).found.clear(); }
  // Call the first as a release is sent, and the second when it has been answered.
  void count_release(BlockCount blocks) { space_.count_own(static_cast<int64_t>(blocks)); }
  void pass_on(std::span<const Entry> freed);
  // The worker has been asked to give these back, so until then it claims them only if nothing else is free.
  void avoid(std::span<const PoolBlock> blocks, Instant until);

  void spare(Segment segment, Duration period) {
    std::vector<PoolBlock> blocks(kSegmentBlocks);
    std::iota(blocks.begin(), blocks.end(), port_.pool_block(first_block_of(segment)));
    if (avoided_.size() < kMaxClaimBlocks) avoid(blocks, port_.runtime().now() + period);
  }

  // Asks the device how much is free.
  void probe();
  const FreeSpace& space() const { return space_; }

 private:
  // Each look that serves nobody is followed by a wider one.
  enum class Reach : uint8_t { kUsual, kWholeDevice, kMarkedToo, kAskedToo };
  using Batches = std::vector<std::vector<FreeBlock>>;

  // The candidates, and the claims that wait for more, of one kind.
  struct Search {
    Candidates found;
    std::vector<Gather*> waiters;
    BlockCount ahead = 0;  // how many to find beyond what the waiters need
    bool reading_ahead = false;
    Duration life = Mark::kLongest;  // of the marks for what it reads ahead
    BlockCount largest = 0;          // of the recent claims
    BlockCount coming = 0;           // how many the looks under way are for
    std::vector<Task<>> looks;
  };

  Search& search_for(const Need& need) {
    return need.contiguous ? runs_ : need.blocks > kLargestSmall ? large_ : small_;
  }
  bool settle(Gather& claim);
  void settle_waiters(Search& search);
  BlockCount shortfall(const Search& search) const;
  void start(Search& search);
  Task<> look(Search& search);
  Task<std::optional<Reply>> read(std::vector<Range> ranges);
  Task<std::optional<Batches>> find_scattered(Search& search, Reach reach, BlockCount count);
  Task<std::optional<Batches>> find_runs(Reach reach, BlockCount ahead);
  Future<bool> adopt(Search& search, const Batches& batches, bool for_later);
  BlockCount most_ahead() const;
  BlockCount small_zone() const;
  bool is_avoided(Block first, uint32_t blocks = 1) const;

  Port& port_;
  FreeSpace space_;
  Duration device_clock_{};  // how far it is ahead of ours
  std::vector<Block> avoided_;
  Instant avoided_until_;

  BlockCount taken_ = 0;  // by small claims, since counted_at_
  Instant counted_at_;
  BlockCount last_run_ = 0;  // not yet looked ahead for
  BlockCount next_run_ = 0;  // being looked ahead for
  Segment small_zone_end_{};
  uint32_t spread_ = 1;  // among how many of the best places a run goes

  Instant evicted_until_;
  Instant refused_at_ = Instant::min();

  Search small_{{port_, false}};
  Search large_{{port_, false}};
  Search runs_{{port_, true}};
  Task<std::optional<Reply>> probing_;
};

}  // namespace tenure::worker
