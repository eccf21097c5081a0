// How a worker lets the managers know that it was refused, so that they make room for it.
#pragma once

#include "protocol/fairness.h"
#include "worker/port.h"

namespace tenure::worker {

// One for each worker, whatever the number of devices.
class WantSignal {
 public:
  // A claim that waits must post again at about this interval.
  static constexpr Duration kInterval = 250ms;

  // `is_cache`: the worker gives way to other claims, and its own never take room from them.
  explicit WantSignal(bool is_cache = false) : flags_(is_cache ? DatedCount::kCache : 0) {}

  // For each new tenancy. Tells the device whether this worker is a cache.
  void introduce(Port& port) const;

  // A claim of `blocks` was refused, or still waits. Any one device that has just answered will do. It sends
  // nothing if it has said as much within kInterval, so a flood of refusals costs no more than one.
  void post(Port& port, BlockCount blocks, bool for_quota = false);

  // For a claim that no device's part of the quota would take. If it fits the quota as a whole, this waits up
  // to a second for a manager to move the parts. True: some device would now grant it, so try them again.
  // REQUIRES: `ports` has every device's, and they outlive the task.
  Task<bool> await_quota(std::vector<Port*> ports, BlockCount blocks);

 private:
  const unsigned flags_;
  Instant posted_ = Instant::min();
  BlockCount blocks_ = 0;
  bool for_quota_ = false;
};

}  // namespace tenure::worker
