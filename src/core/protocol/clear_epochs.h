// How askers and devices alike choose a ClearEpoch that has never been used.
#pragma once

#include <algorithm>

#include "core/protocol/cache_hints.h"

namespace tenure {

// Counting would not do: a device that is gone or silent may have had the next number.
constexpr ClearEpoch epoch_after(ClearEpoch highest, DeviceTime now, uint64_t random) {
  const ClearEpoch time{static_cast<uint64_t>(now.time_since_epoch().count())};
  return std::max(highest, time) + (1 + random % UINT32_MAX);
}

}  // namespace tenure
