// Turns one worker's answered calls into figures, and knows which calls are counted apart.
#pragma once

#include "bench/board.h"
#include "bench/client.h"
#include "bench/demand.h"
#include "bench/packets.h"

namespace tenure::bench {

struct TimedCall {
  Instant due;
  Instant sent;
  uint32_t blocks = 0;
  uint16_t kind = 0;
  Duration earlier{};  // spent on refused tries and evictions, which a grant's latency includes
};

// An insert's write, or one of a workload's reads.
struct TimedAccess {
  Instant due;
  uint64_t whole_bytes = 0;  // 0 for a mere stamp
  bool reads = false;
};

class Recorder {
 public:
  Recorder(const WorkerJob& job, const Demand& demand, const Board& board, const HolderLedger& ledger);

  // False if it is counted apart, or was due before the run. `at_share`: the worker was asked to evict for
  // it, and all its claims were in use.
  bool claim(const TimedCall& call, const TargetAnswer& answer, bool at_share = false);
  // `device` is the one that the call went to, if that is known.
  void release(const TimedCall& call, const TargetAnswer& answer, std::optional<DeviceIndex> device);
  // The stamps of a claim that counted have been acknowledged.
  void written(const TimedCall& call, Instant time);
  void access(const TimedAccess& access, const TargetAnswer& answer);
  void skipped(Instant due);  // an access that was never sent
  void evicted(Instant time) { ++totals_at(time)[Total::kEvictions]; }
  void streamed(Instant time, uint64_t bytes);
  // Gives the phase at `time` what the counters have gained.
  void count_requests(Instant time, const Counters& counters);

  // The worker's host was fenced, so its calls are apart until it has rejoined.
  void note_fence(Instant time) { fenced_at_ = time; }
  // Whether any fault has yet been aimed at the worker, its agent or its host.
  bool was_hit() const { return seat_.clear_at.load() != Instant(); }

 private:
  // Counts the call as an operation, and gives its second if it belongs in the latencies.
  std::optional<Second> admit(const TimedCall& call, const TargetAnswer& answer, bool excused);
  bool is_astray(const TimedCall& call, const TargetAnswer& answer);
  // Where an access that was due then belongs. Null if it is counted apart, or was due before the run.
  PhaseTally* tally_of_access(Instant due) const;
  Instant upset_at() const { return std::max(seat_.clear_at.load(), fenced_at_); }
  bool met_outage(const TimedCall& call, const TargetAnswer& answer, std::optional<DeviceIndex> device) const;
  bool had_room(const TimedCall& call) const;
  void add_claim(const TimedCall& call, Second second, Instant answered, Duration extra);
  Counts<Total>& totals_at(Instant time);

  const WorkerJob& job_;
  const Demand& demand_;
  const Board& board_;
  const HolderLedger& ledger_;
  const RunState& run_state_;
  const WorkerState& seat_;
  const Head head_;

  Counts<Total> outside_;  // the run
  Instant fenced_at_;
  Instant rejoined_at_;
  Counters counted_;
  PacketCounter packets_;
  Counts<Total>* packets_go_to_ = &outside_;
  Instant packets_counted_at_;
};

}  // namespace tenure::bench
