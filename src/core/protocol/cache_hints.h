// What the pool-wide cache keeps on a device. Only members may load or CAS it, and nobody may store it.
#pragma once

#include <array>

#include "core/base/units.h"

namespace tenure {

// Which host probably holds a key's value. 0 is none.
// From bit 0: the head (10), a count of changes (6), the hour (12), and the key's fingerprint (36).
class CacheHint {
 public:
  constexpr CacheHint() = default;
  explicit constexpr CacheHint(uint64_t bits) : bits_(bits) {}

  // It always differs from this one, so whoever is about to clear this one misses.
  constexpr CacheHint followed_by(uint64_t hash, Head head, DeviceTime now) const {
    return CacheHint(fingerprint(hash) << 28 | hour_of(now) << 16 | ((bits_ >> 10) + 1) % 64 << 10 |
                     raw(head));
  }

  constexpr bool is_for(uint64_t hash) const { return bits_ >> 28 == fingerprint(hash); }
  constexpr Head head() const { return static_cast<Head>(bits_ % kMaxHeads); }
  // None is older than any.
  constexpr uint64_t hours_old(DeviceTime now) const {
    return bits_ == 0 ? kHours : (hour_of(now) - (bits_ >> 16)) % kHours;
  }
  constexpr uint64_t bits() const { return bits_; }

 private:
  static constexpr uint64_t kHours = 1 << 12;
  static constexpr uint64_t hour_of(DeviceTime time) { return time.time_since_epoch() / 1h % kHours; }
  static constexpr uint64_t fingerprint(uint64_t hash) { return hash >> 28 | 1; }

  uint64_t bits_ = 0;
};

using HintBucket = std::array<CacheHint, 16>;
// A device has a bucket for each block, but at least so many, since a small pool has small values.
inline constexpr uint64_t kLeastHintBuckets = 1 << 16;

// A part of the hash of each key in a shared namespace, so raising it clears the namespace. It never falls.
// 0: this device has not been told.
enum class ClearEpoch : uint64_t {};
inline constexpr uint64_t kClearEpochs = 1 << 20;  // namespaces that hash alike share one

// A bit for each member that may hold shared values, even if its keeper does not listen just now.
using KeeperRoll = std::array<uint64_t, kMaxHeads / 64>;

}  // namespace tenure
