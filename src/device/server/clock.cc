#include "device/server/clock.h"

#include <atomic>

namespace tenure::server {
namespace {

std::atomic<log::DeviceClock>& process_clock() {
  static std::atomic<log::DeviceClock> clock = log::DeviceClock::behind_wall();
  return clock;
}

}  // namespace

DeviceTime device_now() { return process_clock().load(std::memory_order_relaxed).now(); }

log::DeviceClock resume_clock(const device::KeptClock& memory, const std::optional<log::LastWriter>& log) {
  log::DeviceClock clock{memory.origin};
  DeviceTime reached = memory.reached;
  if (memory.origin == DeviceTime{}) {
    clock = log ? log->clock : log::DeviceClock::behind_wall();
    if (log) reached = std::max(reached, log->through);
  }
  // The wall clock may have stepped back while nothing could tell.
  clock.origin += std::max<Duration>(reached - clock.now(), 0s);
  process_clock() = clock;
  return clock;
}

}  // namespace tenure::server
