#include "core/protocol/gaps.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace tenure {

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

std::optional<Stretch> cut_run(std::vector<Stretch>& stretches, uint32_t least, uint32_t most, uint32_t unit,
                               uint32_t passed) {
  const auto usable = [unit](Stretch each) {
    return each.blocks - std::min(each.blocks, (each.first + each.blocks) % unit);
  };
  const auto places_in = [&](Stretch each) { return std::max(usable(each) / most, 1U); };
  const auto fitting = std::ranges::partition(stretches, [&](Stretch each) { return usable(each) < least; });
  if (fitting.empty()) return std::nullopt;
  passed %= std::transform_reduce(fitting.begin(), fitting.end(), 0U, std::plus(), places_in);
  std::ranges::partial_sort(fitting, fitting.begin() + std::min<ptrdiff_t>(passed + 1, std::ssize(fitting)),
                            {},
                            [](Stretch each) { return std::pair(std::bit_width(each.blocks), ~each.first); });
  auto chosen = fitting.begin();
  for (; passed >= places_in(*chosen); ++chosen) passed -= places_in(*chosen);

  const uint32_t end = chosen->first + chosen->blocks;
  const uint32_t blocks = std::min(most, usable(*chosen) / unit * unit);
  chosen->blocks = usable(*chosen) - passed * most - blocks;
  const Stretch run{chosen->first + chosen->blocks, blocks};
  stretches.push_back({run.first + blocks, end - run.first - blocks});
  return run;
}

}  // namespace tenure
