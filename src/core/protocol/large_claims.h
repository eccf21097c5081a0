// What workers and managers agree on about large claims that wait. See docs/formats/placement.md.
#pragma once

#include "core/protocol/fair_records.h"

namespace tenure {

// A claim up to this size finds its room wherever another is released.
inline constexpr BlockCount kLargestUnplaced = 16;

// A worker that evicts or listens is always at its share, so it gives back blocks for its own waiting claim.
constexpr bool makes_room_in_share(unsigned flags, BlockCount claim, BlockCount share) {
  using enum WorkerRecord::Flag;
  return (flags & (kEvicts | kListens)) != 0 && (flags & (kWaits | kCache | kFirm)) == kWaits &&
         claim > kLargestUnplaced && claim <= share / 2;
}

}  // namespace tenure
