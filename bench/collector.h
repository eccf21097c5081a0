// Gathers the workers' figures from the board, and shows the run's progress.
#pragma once

#include "bench/demand.h"
#include "bench/testbed.h"

namespace tenure::bench {

class Collector {
 public:
  Collector(const RunContext& context, const Demand& demand, const Testbed& testbed,
            std::span<const uint32_t> workers);

  // Times count from the start. Duration::max() once the last phase has ended.
  Duration next_due() const { return due_; }
  void advance(Duration time, size_t faults_standing);

  // REQUIRES: the workers have made their last call.
  Results finish();

 private:
  void count_reserves(Duration time);
  void end_phase(size_t phase);
  void take_second();
  void take_sample(Duration time);
  void show_progress(Duration time, size_t faults_standing);
  Histogram sum_of_second(uint32_t index) const;
  BlockCount held() const;

  const RunContext context_;
  const Demand& demand_;
  const Testbed& testbed_;
  const std::span<const uint32_t> workers_;
  Results results_;
  Duration due_{};
  Duration reserves_counted_at_{};
  size_t phases_ended_ = 0;
  std::optional<Usage> cpu_;  // when the phase began
  Duration sample_due_{};
  Duration shown_at_{};
  uint64_t ops_shown_ = 0;
};

// A line on stderr. On a terminal each replaces the last, and an empty one clears it.
void show_status(std::string_view line);

}  // namespace tenure::bench
