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

// For a namespace that no device in reach knows. A silent one may, and spreading a higher epoch than its own
// would be a clear. So these are below all of the above, and fall with time.
constexpr ClearEpoch first_epoch(DeviceTime now, uint64_t random) {
  const auto time = static_cast<uint64_t>(now.time_since_epoch().count());
  return ClearEpoch{~time / 16 + 1 + random % (1 << 20)};
}

}  // namespace tenure
