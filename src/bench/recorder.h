// Turns one worker's answered calls into figures, and knows which calls are counted apart.
#pragma once

#include "bench/board.h"
#include "bench/client.h"
#include "bench/demand.h"

namespace tenure::bench {

struct Call {
  Instant due;
  Instant sent;
  uint32_t blocks = 0;
  uint16_t kind = 0;
  Duration earlier{};  // spent on refused tries and evictions, which a grant's latency includes
};

class Recorder {
 public:
  Recorder(const Job& job, const Demand& demand, const Board& board, const Ledger& ledger);

  // `device` is the one that the call went to, if that is known.
  void claim(const Call& call, const Answer& answer, std::optional<DeviceIndex> device);
  void release(const Call& call, const Answer& answer, std::optional<DeviceIndex> device);
  void streamed(Instant time, uint64_t bytes);
  // Gives the phase at `time` what the counters have gained.
  void count_requests(Instant time, const Counters& counters);

  // The worker's host was fenced, so its calls are apart until it has rejoined.
  void note_fence(Instant time) { fenced_at_ = time; }
  // Whether any fault has yet been aimed at the worker, its agent or its host.
  bool was_hit() const { return seat_.clear_at.load() != Instant(); }

 private:
  // Counts the call as an operation, and gives its second if it belongs in the latencies.
  std::optional<Second> admit(const Call& call, const Answer& answer, std::optional<DeviceIndex> device);
  bool is_astray(const Call& call, const Answer& answer);
  bool met_outage(const Call& call, const Answer& answer, std::optional<DeviceIndex> device) const;
  bool had_room(const Call& call) const;
  void add_claim(const Call& call, Second second, Instant answered, Duration extra);
  Counts<Total>& totals_at(Instant time);

  const Job& job_;
  const Demand& demand_;
  const Board& board_;
  const Ledger& ledger_;
  const Cues& cues_;
  const Seat& seat_;
  const Head head_;

  Instant fenced_at_;
  Instant rejoined_at_;
  Counters counted_;
  Counts<Total> outside_;  // the run
};

}  // namespace tenure::bench
