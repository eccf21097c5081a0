// What drains have cost a head's cache. Its keeper stores this on every device, where it outlasts that keeper
// and the next one counts on from it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

namespace tenure {

struct DrainReport {
  struct Dropped {
    uint32_t without_room = 0;
    uint32_t out_of_reach = 0;  // the value was, or a device or member that may have had room
    bool operator==(const Dropped&) const = default;
  };

  bool is_leaving() const { return host_drains % 2 == 1; }
  // A device that was away has an older one.
  void merge(const DrainReport& other) {
    const uint64_t most = std::max(evicted, other.evicted);
    if (std::tie(other.host_drains, other.passed_on) > std::tie(host_drains, passed_on)) *this = other;
    evicted = most;
  }
  bool operator==(const DrainReport&) const = default;

  uint32_t host_drains = 0;  // it rises as one begins, and as it ends
  // Of the host's last drain.
  uint32_t passed_on = 0;
  Dropped shared;
  uint32_t unshared = 0;
  uint32_t had = 0;  // shared values, less those that were deleted meanwhile

  uint64_t evicted = 0;  // values, for want of room or on request. It only rises
};
static_assert(sizeof(DrainReport) == 32);

}  // namespace tenure
