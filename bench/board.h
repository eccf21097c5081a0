// The shared memory through which the coordinator steers the workers and reads their figures.
// No cache line of it has two writers.
#pragma once

#include "bench/ledger.h"
#include "bench/tally.h"

namespace tenure::bench {

// The latest time that a device was down.
struct Outage {
  std::atomic<Instant> from;
  std::atomic<Instant> until;  // Instant::max() while it lasts
  std::atomic<uint32_t> wipes;

  bool lasts() const { return until.load() == Instant::max(); }
  bool overlaps(Instant begin, Instant end) const { return begin < until.load() && from.load() <= end; }
};

// The coordinator writes these.
struct RunState {
  std::atomic<Instant> start;  // of the first phase; Instant::max() until it is known
  std::atomic<bool> quit;
  std::array<Outage, kMaxDevices> outages;
  alignas(128) std::atomic<BlockCount> room;  // a few milliseconds old
  std::atomic<BlockCount> reserved;           // likewise: in all workers' reserves
};

enum class Stage : uint8_t { kJoining, kFilled, kDone };

struct alignas(128) WorkerState {
  // The coordinator writes this: Instant::max() while a fault holds the worker, its agent or its host, and
  // then the time at which it let go.
  std::atomic<Instant> clear_at;

  // The worker writes the rest.
  alignas(128) std::atomic<Stage> stage;
  std::atomic<Instant> clear_at_seen;  // what clear_at was when it last had nothing under way
  std::atomic<Slot> slot;
  std::atomic<BlockCount> reserved;
  std::atomic<uint64_t> buffer_bytes;  // of its private memory, what reads have gone into
  Counts<Check> checks;
};

class Board {
 public:
  // A worker's histograms of single seconds form a ring, which the coordinator empties behind it.
  static constexpr uint32_t kSecondsKept = 16;
  static constexpr uint32_t kSecondsOpen = 12;  // more than a call's timeout

  explicit Board(const Workload& workload, const std::string& path = {});

  std::string path() const { return memory_.path(); }
  void populate(uint32_t worker) const;

  RunState& run_state() const { return memory_.array<RunState>(0, 1)[0]; }
  WorkerState& seat(uint32_t worker) const { return at<WorkerState>(worker, 0, 0); }
  PhaseTally& phase(uint32_t worker, size_t phase) const { return at<PhaseTally>(worker, kPhasesAt, phase); }
  KindTally& kind(uint32_t worker, size_t phase, size_t kind) const {
    return at<KindTally>(worker, kinds_at_, phase * kinds_ + kind);
  }
  Histogram& second(uint32_t worker, uint32_t index) const {
    return at<Histogram>(worker, sizeof(WorkerState), index % kSecondsKept);
  }

 private:
  static constexpr size_t kPhasesAt = sizeof(WorkerState) + kSecondsKept * sizeof(Histogram);

  template <typename T>
  T& at(uint32_t worker, size_t offset, size_t index) const {
    return memory_.array<T>(sizeof(RunState) + worker * stride_ + offset + index * sizeof(T), 1)[0];
  }

  size_t kinds_;
  size_t kinds_at_;
  size_t stride_;
  SharedMemory memory_;
};

// The blocks that no worker holds on the devices that are up. The dead and the fenced count as holding
// until their lives are vacated.
BlockCount count_room(const HolderLedger& ledger, const RunState& run_state,
                      std::span<const BlockCount> device_blocks);

}  // namespace tenure::bench
