// Decides which calls one worker makes, and when.
#pragma once

#include "bench/holdings.h"

namespace tenure::bench {

class Load : public Holdings::Listener {
 public:
  // Before the run: makes more of the claims that it starts with. False once there are none left to make.
  virtual bool fill() = 0;

  // Times count from `start`. The first gives Duration::max() if only an answer can make a call due.
  virtual Duration next_due() const = 0;
  virtual void offer(Instant start, Duration time) = 0;
  virtual void skip_to(Duration time) = 0;  // the worker was away
  virtual bool is_over() const = 0;

 protected:
  // Of one offer(), so that a worker that is behind still takes in answers.
  static constexpr size_t kMostAtOnce = 256;
  // A worker that is this far behind sends nothing, so that overload does not use up its memory.
  static constexpr size_t kMostUnderWay = 1 << 16;
  static constexpr Duration kLatest = kDefaultTimeout;
};

// The [[claim]] and [[phase]] tables.
std::unique_ptr<Load> make_mix(const WorkerJob& job, const Demand& demand, Holdings& holdings);
// The [trace] table.
std::unique_ptr<Load> make_replay(const WorkerJob& job, Holdings& holdings);

}  // namespace tenure::bench
