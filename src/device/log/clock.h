// A device's clock. It runs with the machine's monotonic clock, so no step of the wall clock moves a deadline
// or reorders the log. The device's memory and its log both keep the origin, so a restart moves nothing
// either.
#pragma once

#include "core/base/units.h"

namespace tenure::log {

struct DeviceClock {
  // The clock that is now `wall_lead` behind the wall clock.
  static DeviceClock behind_wall(Duration wall_lead = {});

  DeviceTime now() const { return origin + std::chrono::steady_clock::now().time_since_epoch(); }
  // How far the wall clock is ahead, in whole milliseconds. It is `last` unless the wall clock has stepped.
  Duration wall_lead(Duration last = {}) const;

  DeviceTime origin{};  // what it read when the monotonic clock read 0, which is valid for one boot
};

}  // namespace tenure::log
