// How a worker lets the managers know that it was refused, so that they make room for it.
#pragma once

#include "client/worker/device_session.h"
#include "core/protocol/fairness.h"

namespace tenure::worker {

// One for each worker, whatever the number of devices.
class WantSignal {
 public:
  // A claim that waits must post again at about this interval.
  static constexpr Duration kInterval = 250ms;

  // `is_cache`: the worker gives way to other claims, and its own never take room from them.
  explicit WantSignal(bool is_cache = false) : flags_(is_cache ? DatedCount::kCache : 0) {}

  // For each new tenancy. Tells the device whether this worker is a cache.
  void introduce(DeviceSession& session) const;

  // A claim of `blocks` was refused, or still waits. Any one device that has just answered will do. It sends
  // nothing if it has said as much within kInterval, so a flood of refusals costs no more than one.
  void post(DeviceSession& session, BlockCount blocks, unsigned flags = 0);

  // For a claim that no device's part of the quota would take. If it fits the quota as a whole, this waits up
  // to a second for a manager to move the parts. True: some device would now grant it, so try them again.
  // A worker that is refused all the time, as one that evicts is, does not wait for the sake of a small
  // claim. REQUIRES: `ports` has one for every device, and they outlive the task.
  Task<bool> await_quota(std::vector<DeviceSession*> ports, BlockCount blocks);

 private:
  enum class Prospect : uint8_t { kNone, kAfterAMove, kNow };

  Task<Prospect> look_at_quota(const std::vector<DeviceSession*>& ports, BlockCount blocks);

  const unsigned flags_;
  Instant posted_ = Instant::min();
  BlockCount blocks_ = 0;
  unsigned posted_flags_ = 0;
  BlockCount quota_ = 0;  // as last read
  Instant looked_ = Instant::min();
  Instant refused_ = Instant::min();  // by the quota
};

}  // namespace tenure::worker
