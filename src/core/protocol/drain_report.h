// What drains have cost a cache. Its keeper stores this at the end of its slot's name, for operators.
#pragma once

#include "core/protocol/records.h"

namespace tenure {

struct DrainReport {
  struct Dropped {
    uint32_t without_room = 0;
    uint32_t out_of_reach = 0;  // the value was, or a device or member that may have had room
  };

  bool is_leaving() const { return host_drains % 2 == 1; }

  uint32_t host_drains = 0;  // it rises as one begins, and as it ends
  // Of the host's last drain.
  uint32_t passed_on = 0;
  Dropped shared;
  uint32_t unshared = 0;
  uint32_t series = 0;  // tells the next counts from those that an earlier keeper began
  Dropped by_devices;   // in all of their drains and in shortages, modulo 2^32
};

inline constexpr uint64_t kDrainReportOffset = sizeof(SlotLabel::name) - sizeof(DrainReport);
static_assert(kDrainReportOffset == 80);

}  // namespace tenure
