// The rules that all who pick free blocks follow, so that they keep apart and long stretches stay free.
// docs/placement.md gives the whole picture.
#pragma once

#include <bit>
#include <vector>

#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure {

// A larger scattered claim is not read ahead for, and goes among the runs, away from small claims.
inline constexpr BlockCount kLargestSmall = 2 * kSegmentBlocks;
// Workers that search within one round trip all see the same best places for a run, so each picks among this
// many.
inline constexpr uint64_t kRunPlaces = 16;

// The lowest quarter of the free blocks, but enough to keep searches apart, and no more than that needs.
inline BlockCount small_part(const Layout& layout, BlockCount unmarked) {
  const BlockCount most = layout.blocks / 32;
  return std::clamp(unmarked / 4, std::min(unmarked, most / 4), most);
}

// Where a search for `count` scattered blocks begins in the list of unmarked ones: within the small part or
// above it.
inline BlockCount starting_rank(const Layout& layout, BlockCount unmarked, BlockCount count, bool small,
                                uint64_t random) {
  const BlockCount part = small_part(layout, unmarked);
  const BlockCount highest = unmarked - std::min(unmarked, count);
  return small ? random % (part + 1) : highest - random % (highest - std::min(highest, part) + 1);
}

// A run of whole segments starts on a segment's boundary if it can. Otherwise it would break up one more
// empty segment.
inline uint32_t run_unit(BlockCount blocks) { return blocks % kSegmentBlocks == 0 ? kSegmentBlocks : 1; }

// Extends `marks` so that they mark that block too. Blocks of one group that come in turn share a CAS.
inline void add_to_marks(std::vector<Cas>& marks, const Region<Mark>& groups, const FreeBlock& found,
                         DeviceTime now, Duration life) {
  const Address group = groups.at(raw(found.block) / Mark::kBlocks);
  if (marks.empty() || marks.back().address != group) {
    marks.push_back(
        {group, std::bit_cast<uint64_t>(found.mark), std::bit_cast<uint64_t>(found.mark.renewed(now, life))});
  }
  marks.back().desired |= Mark::bit_of(found.block);
}

}  // namespace tenure
