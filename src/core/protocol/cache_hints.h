// What the pool-wide cache keeps on a device. Only members may load or CAS it, and nobody may store it.
#pragma once

#include <array>
#include <string_view>

#include "core/base/units.h"

namespace tenure {

// A host that probably holds a key's value, or else a flag: the key may have holders that no hint names. 0 is
// neither. From bit 0: the head (10), a count of changes (6), the hour (12), a 1 unless it is a flag, and the
// key's fingerprint (35).
class CacheHint {
 public:
  static constexpr uint64_t kEveryKey = uint64_t{1} << 29;  // the hash in a flag for a whole bucket

  constexpr CacheHint() = default;
  explicit constexpr CacheHint(uint64_t bits) : bits_(bits) {}

  // It always differs from this one, so whoever is about to clear this one misses.
  constexpr CacheHint followed_by(uint64_t hash, Head head, DeviceTime now) const {
    return CacheHint(fingerprint(hash) << 28 | hour_of(now) << 16 | ((bits_ >> 10) + 1) % 64 << 10 |
                     raw(head));
  }
  constexpr CacheHint as_flag() const { return CacheHint(bits_ & ~(uint64_t{1} << 28)); }

  constexpr bool is_for(uint64_t hash) const { return bits_ >> 28 == fingerprint(hash); }
  constexpr bool flags(uint64_t hash, DeviceTime now) const {
    const uint64_t flagged = bits_ >> 28 ^ 1;
    return !has_lapsed(now) && (flagged == fingerprint(hash) || flagged == fingerprint(kEveryKey));
  }
  constexpr Head head() const { return static_cast<Head>(bits_ % kMaxHeads); }
  constexpr uint64_t hours_old(DeviceTime now) const { return (hour_of(now) - (bits_ >> 16)) % kHours; }
  // Keepers renew every hour what they need. One that was written just after `now` may be of the next hour.
  constexpr bool has_lapsed(DeviceTime now) const { return bits_ == 0 || hours_old(now + 1h) > 3; }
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

// Releases up to 0.5.1 hashed it into each key of a shared namespace, and raised it to clear that. It never
// falls. 0: this device has not been told, or they never used the namespace.
enum class ClearEpoch : uint64_t {};
// Centuries from now. Devices refuse a higher one, which no release has made.
inline constexpr ClearEpoch kLastClearEpoch{uint64_t{3} << 62};
inline constexpr uint64_t kClearEpochs = 1 << 20;  // namespaces that hash alike share one

// A bit for each member that may hold shared values, even if its keeper does not listen just now.
using KeeperRoll = std::array<uint64_t, kMaxHeads / 64>;
// How the tag begins under which a keeper leaves its blocks to the next.
inline constexpr std::string_view kKeepersTag = "tenure-cache-";

}  // namespace tenure
