// An agent rests on a device that is not one of its host's homes, while the host holds nothing there: it
// beats only every few seconds, and each beat says so. model/rest.pml checks the rules.
#pragma once

#include "core/protocol/records.h"

namespace tenure {

inline constexpr Duration kLongestRest = 8s;

// So a device hears about as many resting beats in a large pool as in a small one.
constexpr Duration rest_among(uint32_t hosts) {
  return std::clamp<Duration>(hosts / 64 * 1s, 2s, kLongestRest);
}

// It is in the lowest bits, so that whoever counts on from a resting beat drops it.
inline constexpr uint32_t kRestTag = 0x7e57ed;

// The value to store as that beat. `rest` is 0, or the whole seconds until the next.
constexpr uint64_t beat_value(uint64_t count, Duration rest) {
  return rest == 0s ? count : count << 32 | static_cast<uint64_t>(rest / 1s) << 24 | kRestTag;
}

constexpr Duration rest_of(const HeadRecord& record) {
  const Duration rest = static_cast<uint8_t>(record.beat >> 24) * 1s;
  return (record.beat & 0xffffff) == kRestTag && rest <= kLongestRest ? rest : 0s;
}

// When the host's silence began, or will if no beat comes.
constexpr DeviceTime silent_from(const HeadRecord& record) { return record.heard_at + rest_of(record); }

}  // namespace tenure
