// A device's clock. It runs with the machine's monotonic clock, so no step of the wall clock moves a deadline
// or reorders the log. The device's memory and its log both keep the origin, so a restart moves nothing
// either.
#pragma once

#include "core/base/time_namespace.h"

namespace tenure::log {

// The same for the next server, though that may run in another container.
inline Instant machine_now() {
  static const Duration kLead = monotonic_lead();
  return Instant::clock::now() - kLead;
}

struct DeviceClock {
  // The clock that is now `wall_lead` behind the wall clock.
  static DeviceClock behind_wall(Duration wall_lead = {});

  DeviceTime now() const { return origin + machine_now().time_since_epoch(); }
  // How far the wall clock is ahead, in whole milliseconds. It is `last` unless the wall clock has stepped.
  Duration wall_lead(Duration last = {}) const;

  DeviceTime origin{};  // what it read when the monotonic clock read 0, which is valid for one boot
};

}  // namespace tenure::log
