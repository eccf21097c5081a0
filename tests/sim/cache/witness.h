// What a keeper's index showed as it evicted one value. It mails one for each, if its Setup says so.
#pragma once

#include "call.h"
#include "core/protocol/cache_counts.h"
#include "turn.h"

namespace tenure::sim {

inline constexpr unsigned kMostDevices = 4;
inline constexpr BlockCount kWitnessedDeviceBlocks = 16;

// The index has no names, so a value's size tells its namespace.
constexpr uint32_t size_in(unsigned space, uint32_t about) { return about / kSpaces * kSpaces + space; }

struct Eviction {
  static constexpr Duration kNone = Duration::min();

  CacheEvent cause{};
  unsigned space = 0;
  unsigned devices = 0;  // a bit for each that has a piece of it
  uint32_t size = 0;
  Duration age{};      // since its last use
  uint64_t bytes = 0;  // of the host's other values
  // The greatest age of those, by their namespace and their devices.
  std::array<std::array<Duration, 1 << kMostDevices>, kSpaces> oldest{};
};
static_assert(sizeof(Eviction) <= kMostMailBytes);

}  // namespace tenure::sim
