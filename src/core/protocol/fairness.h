// The words by which a full pool is shared fairly. None of them bears on safety, and each lapses by itself,
// so a pool with no manager limits nobody.
//
//  1. A worker that is refused stores a Want, and the time in its head's `wanted_at`.
//  2. A manager works out the shares. It writes each head's ceiling, and the room that the device is to keep.
//  3. The guard refuses a claim that would take its head above the ceiling and the free blocks below that
//  room.
#pragma once

#include <algorithm>
#include <cstddef>

#include "core/protocol/layout.h"

namespace tenure {

// A count of blocks that stands for a short while after the time that it carries, with three flags.
class DatedCount {
 public:
  static constexpr Duration kLasts = 1s;
  enum Flag : uint8_t {
    kCache = 1,     // of a want: the worker gives way to others. This stays true when the count has lapsed
    kForQuota = 2,  // of a want: the head's quota has room, but on other devices
    kWaits = 4,     // of a want: the claim waits for room, so room that is kept for it will be used
  };

  constexpr DatedCount() = default;
  explicit constexpr DatedCount(uint64_t bits) : bits_(bits) {}
  constexpr DatedCount(DeviceTime written, BlockCount blocks, unsigned flags = 0)
      : bits_(millis(written) << 26 | std::min(blocks, kMostBlocks) << 3 | flags) {}

  // The time wraps after eight years, and one in the future is very old.
  constexpr Duration age(DeviceTime now) const {
    return static_cast<int64_t>(((millis(now) << 26) - (bits_ >> 26 << 26)) >> 26) * 1ms;
  }
  constexpr BlockCount blocks_at(DeviceTime now) const {
    return age(now) < kLasts ? bits_ >> 3 & kMostBlocks : 0;
  }
  constexpr bool has(Flag flag) const { return (bits_ & flag) != 0; }
  constexpr uint64_t bits() const { return bits_; }
  constexpr bool operator==(const DatedCount&) const = default;

 private:
  static constexpr BlockCount kMostBlocks = (1 << 23) - 1;
  static constexpr uint64_t millis(DeviceTime time) { return time.time_since_epoch() / 1ms; }
  uint64_t bits_ = 0;
};

// The end of a head's request area.
struct FairRecord {
  // By slot. The head's live workers store them, and OpenSlot clears the slot's.
  std::array<DatedCount, kMaxSlots> wants;
  uint64_t ceiling;  // managers CAS: the head's fair share of this device, plus one; 0 is none
};

constexpr Address fair_record_at(const Layout& layout, Head head) {
  return layout.requests.at(raw(head)) + (kRequestAreaBytes - sizeof(FairRecord));
}
constexpr Address want_at(const Layout& layout, Head head, Slot slot) {
  return fair_record_at(layout, head) + raw(slot) * sizeof(DatedCount);
}
constexpr Address ceiling_at(const Layout& layout, Head head) {
  return fair_record_at(layout, head) + offsetof(FairRecord, ceiling);
}
// A DatedCount: the free blocks that only heads below their ceiling may claim.
constexpr Address kept_room_at(const Layout& layout) {
  return layout.header.start + offsetof(ControlHeader, kept);
}

}  // namespace tenure
