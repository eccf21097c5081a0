#include "device/log/clock.h"

namespace tenure::log {

DeviceClock DeviceClock::behind_wall(Duration wall_lead) {
  // A thread that is preempted between two readings gets a wrong difference, so the tightest of a few counts.
  DeviceClock clock;
  Duration tightest = Duration::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Instant before = machine_now();
    const DeviceTime wall = std::chrono::system_clock::now();
    const Instant after = machine_now();
    if (after - before >= tightest) continue;
    tightest = after - before;
    clock.origin = wall - before.time_since_epoch() - wall_lead;
  }
  return clock;
}

Duration DeviceClock::wall_lead(Duration last) const {
  const Duration lead = behind_wall().origin - origin;
  return std::chrono::abs(lead - last) < 1ms ? last : std::chrono::round<std::chrono::milliseconds>(lead);
}

}  // namespace tenure::log
