// A place on a device that is being emptied for one contiguous claim or extent. The summaries hide its free
// blocks, until all are free and that party looks. It lapses by itself, and bears on no safety.
#pragma once

#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure {

// Managers CAS it. All zeros is none.
struct Clearing {
  using Party = uint16_t;
  static constexpr Party party_of(Head head, Slot slot) { return Layout::slot_index(head, slot); }
  static constexpr Party kFirstAdd = kMaxHeads * kMaxSlots;
  static constexpr Party add_to(Head head) { return kFirstAdd + raw(head); }

  static constexpr uint32_t kGroup = Mark::kBlocks;
  static constexpr Duration kTick = 128ms;
  static constexpr uint64_t kLife = 5;  // ticks
  static constexpr uint64_t kTickMask = (1 << 15) - 1;
  static constexpr uint64_t tick_of(DeviceTime time) { return time.time_since_epoch() / kTick & kTickMask; }

  // The reader's time may be a little behind the writer's.
  constexpr bool stands_at(DeviceTime now) const {
    return groups > 0 && ((tick_of(now) + 1 - renewed) & kTickMask) <= kLife;
  }
  constexpr bool has(uint32_t group) const { return group >= first_group && group - first_group < groups; }
  constexpr bool overlaps(uint32_t first, uint32_t count) const {
    return has(first) || (first_group >= first && first_group - first < count);
  }
  constexpr Block first() const { return Block{} + BlockCount{first_group} * kGroup; }
  constexpr BlockCount blocks() const { return BlockCount{groups} * kGroup; }
  constexpr BlockCount blocks_within(const Layout& layout) const {
    return std::min(blocks(), layout.blocks - std::min<BlockCount>(layout.blocks, raw(first())));
  }

  uint64_t first_group : 21 = 0;
  uint64_t groups : 12 = 0;
  uint64_t party : 16 = 0;
  uint64_t renewed : 15 = 0;  // tick_of()
};

static_assert(sizeof(Clearing) == sizeof(uint64_t) && kMaxPoolBlocks / Clearing::kGroup <= 1 << 21);

// As it is stored in ControlHeader::wanted.
struct RunWish {
  auto operator<=>(const RunWish&) const = default;

  uint32_t blocks = 0;
  Head head{};            // the device puts its sender's here
  uint16_t is_named = 0;  // a worker of 0.5.1 names no head, so its wish cannot be judged
};

inline constexpr size_t kClearings = 16;  // on each device
using Clearings = std::array<Clearing, kClearings>;

// The first is in the header. Only a device with Feature::kClearings has these others.
constexpr Region<Clearing> more_clearings(const Layout& layout) {
  return {layout.later_devices.end(), kClearings - 1};
}
constexpr Address clearing_at(const Layout& layout, size_t index) {
  return index == 0 ? layout.header.start + offsetof(ControlHeader, clearing)
                    : more_clearings(layout).at(index - 1);
}
// A load of these gives Clearings.
constexpr std::array<Range, 2> clearing_ranges(const Layout& layout) {
  return {{{clearing_at(layout, 0), sizeof(Clearing)},
           {clearing_at(layout, 1), sizeof(Clearings) - sizeof(Clearing)}}};
}

}  // namespace tenure
