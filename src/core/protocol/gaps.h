// Where runs of adjacent blocks should go, as a plain function of a device's summary.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/protocol/summaries.h"

namespace tenure {

struct Stretch {
  uint32_t first = 0;  // a block
  uint32_t blocks = 0;
  bool operator==(const Stretch&) const = default;
};

// The stretches of at least `shortest` free blocks that the segments from `first` on show, joined across
// their ends.
std::vector<Stretch> stretches_in(std::span<const Gaps> segments, Segment first, BlockCount shortest);

// Cuts a run of `least` to `most` blocks from the high end of a stretch. It prefers a stretch that is not
// much longer, so that long ones survive, and then the highest, far from small claims. It passes over the
// first `passed` places that would do, or as many as leave one. REQUIRES: both lengths are multiples of
// `unit`, as the run's ends will be.
std::optional<Stretch> cut_run(std::vector<Stretch>& stretches, uint32_t least, uint32_t most, uint32_t unit,
                               uint32_t passed);

}  // namespace tenure
