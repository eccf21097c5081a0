#include "worker/gaps.h"

#include <algorithm>
#include <bit>

namespace tenure::worker {

std::vector<Stretch> stretches_in(std::span<const Gaps> segments, Segment first, BlockCount shortest) {
  std::vector<Stretch> found;
  const auto add = [&](uint32_t start, uint32_t blocks) {
    if (blocks >= shortest) found.push_back({start, blocks});
  };
  uint32_t start = raw(first_block_of(first));
  uint32_t carried = 0;  // the free blocks just below `start`
  for (const Gaps& gaps : segments) {
    if (gaps.leading < kSegmentBlocks) {
      add(start - carried, carried + gaps.leading);
      add(start + gaps.longest_at, gaps.longest);
      carried = 0;
    }
    carried += gaps.trailing;
    start += kSegmentBlocks;
  }
  add(start - carried, carried);
  return found;
}

std::optional<Stretch> cut_run(std::vector<Stretch>& stretches, uint32_t least, uint32_t most,
                               uint32_t passed) {
  const auto fitting = std::ranges::partition(stretches, [&](Stretch each) { return each.blocks < least; });
  if (fitting.empty()) return std::nullopt;
  uint64_t places = 0;
  for (const Stretch& each : fitting) places += std::max(each.blocks / most, 1U);
  passed %= places;
  std::ranges::partial_sort(fitting, fitting.begin() + std::min<ptrdiff_t>(passed + 1, std::ssize(fitting)),
                            {},
                            [](Stretch each) { return std::pair(std::bit_width(each.blocks), ~each.first); });
  auto chosen = fitting.begin();
  for (; passed >= std::max(chosen->blocks / most, 1U); ++chosen)
    passed -= std::max(chosen->blocks / most, 1U);

  // Whole segments keep to the segments' ends where they can, or each would spoil two.
  const uint32_t excess = least % kSegmentBlocks == 0 ? (chosen->first + chosen->blocks) % kSegmentBlocks : 0;
  if (excess > 0 && chosen->blocks >= excess + least) {
    chosen->blocks -= excess;
    return cut_run(stretches, least, most, 0);
  }
  const uint32_t blocks = std::min(most, chosen->blocks);
  chosen->blocks -= passed * most + blocks;
  const Stretch run{chosen->first + chosen->blocks, blocks};
  stretches.push_back({run.first + blocks, passed * most});
  return run;
}

}  // namespace tenure::worker
