// What follows from a workload and its seed alone: when the phases run, how busy each host is, and when each
// worker's calls are due. Times count from the start of the first phase.
#pragma once

#include "bench/random.h"
#include "bench/workload.h"

namespace tenure::bench {

// A second of one phase. A phase's last may be shorter.
struct Second {
  uint32_t phase = 0;
  uint32_t index = 0;  // counted over the whole run
};

class Demand {
 public:
  explicit Demand(const Workload& workload);

  Duration start_of(size_t phase) const { return starts_[phase]; }
  Duration start_of(Second second) const {
    return starts_[second.phase] + (second.index - first_seconds_[second.phase]) * 1s;
  }
  Duration end_of(Second second) const { return std::min(start_of(second) + 1s, starts_[second.phase + 1]); }
  Duration end() const { return starts_.back(); }
  uint32_t seconds() const { return first_seconds_.back(); }
  uint32_t first_second_of(size_t phase) const { return first_seconds_[phase]; }

  // Times outside the run give its first or its last.
  Second second_at(Duration time) const {
    time = std::clamp<Duration>(time, 0s, end() - 1ns);
    uint32_t phase = 0;
    while (time >= starts_[phase + 1]) ++phase;
    return {phase, first_seconds_[phase] + static_cast<uint32_t>((time - starts_[phase]) / 1s)};
  }

  // Of the calls and the space of the light hosts if it is on one, and otherwise of the others'.
  double share(size_t phase, uint32_t worker) const;

 private:
  const Workload& workload_;
  std::vector<Duration> starts_;             // by phase, and then the end
  std::vector<uint32_t> first_seconds_;      // likewise
  std::vector<std::vector<double>> shares_;  // by phase and head
};

// One worker's open-loop calls: a Poisson stream. It is seeded anew each second, so a worker that was away
// takes it up without going through all that it missed.
class Arrivals {
 public:
  Arrivals(const Workload& workload, const Demand& demand, uint32_t worker);

  Duration due() const { return due_; }       // Duration::max() after the last
  Random random() const { return choices_; }  // all the chance in the call that is due
  void advance();
  void skip_to(Duration time);

 private:
  void enter_second_at(Duration time);

  const Workload& workload_;
  const Demand& demand_;
  const uint32_t worker_;
  Random gaps_;
  Random choices_;
  double mean_gap_ns_ = 0;  // 0 in a phase with no arrivals
  Duration second_ends_{};
  Duration due_{};
};

// How many blocks of each kind one worker tries to hold.
class Targets {
 public:
  Targets(const Workload& workload, const Demand& demand, uint32_t worker);

  double at(Duration time, size_t phase, size_t kind) const;
  double highest(size_t kind) const;

 private:
  const Workload& workload_;
  std::vector<std::vector<double>> means_;  // by phase and kind
  double angle_;
  double radians_per_second_;
};

// For a target that cannot move blocks between workers: the part of the pool that is one's in a phase.
double part_of_pool(const Workload& workload, const Demand& demand, size_t phase, uint32_t worker);
// Where each worker's blocks begin if it has its largest part throughout, and then where the last one's end.
std::vector<PoolBlock> fixed_parts(const Workload& workload);

uint32_t draw_size(const Kind& kind, Random& random);

}  // namespace tenure::bench
