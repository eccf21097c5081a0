#include "worker/survey.h"

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr size_t kMostHomesAtOnce = 64;
// Reading a segment's table pays off well with this many free blocks, and barely with this few.
constexpr unsigned kWorthwhile = 96;
constexpr unsigned kMeagre = 12;
// Below this share of empty segments, the rest are kept for contiguous claims.
constexpr unsigned kReservePercent = 10;

bool open_to(const Survey::Site& site, Manners manners) {
  return !site.taken || manners == Manners::kTakeOver;
}

// Lower is better. The fullest worthwhile segment comes first, so that sparse ones drain and become empty.
uint32_t rank(const Survey::Site& site, bool empties_to_spare) {
  const auto tier = [](uint32_t level, uint32_t within) { return level * 1024 + within; };
  const uint32_t used = kSegmentBlocks - site.free;
  if (site.taken) return tier(site.home.is_evacuating() ? 6 : 5, site.empty ? kSegmentBlocks : used);
  if (site.empty) return tier(empties_to_spare ? 1 : 3, 0);
  if (site.free >= kWorthwhile) return tier(0, site.free);
  return tier(site.free >= kMeagre ? 2 : 4, used);
}

// Calls `visit(begin, end)` for each longest stretch of empty sites, those of no length too.
template <typename Visit>
void for_each_stretch(const Survey& survey, Manners manners, Visit visit) {
  const auto usable = [manners](const Survey::Site& site) {
    return site.empty && (open_to(site, manners) || site.home.is_evacuating());
  };
  const auto size = static_cast<uint32_t>(survey.sites.size());
  for (uint32_t begin = 0, end = 0; begin <= size; begin = ++end) {
    while (end < size && usable(survey.sites[end])) ++end;
    visit(begin, end);
  }
}

}  // namespace

std::vector<Segment> choose_homes(const Survey& survey, BlockCount wanted, Manners manners, uint64_t chance) {
  const size_t empties =
      std::ranges::count_if(survey.sites, [](auto& site) { return site.empty && !site.taken; });
  const bool empties_to_spare = empties * 100 > survey.sites.size() * kReservePercent;

  // Empty segments open from the low end, which leaves long runs at the high end. Other ties fall by chance,
  // so that workers who see the same picture choose differently.
  std::vector<std::pair<uint64_t, uint32_t>> ranked;
  ranked.reserve(survey.sites.size());
  for (uint32_t index = 0; index < survey.sites.size(); ++index) {
    const Survey::Site& site = survey.sites[index];
    if (site.free <= site.stocked || !open_to(site, manners)) continue;
    const uint32_t tie = index ^ static_cast<uint32_t>(site.empty && !site.taken ? chance % 4 : chance);
    ranked.emplace_back(uint64_t{rank(site, empties_to_spare)} << 32 | tie, index);
  }
  std::ranges::make_heap(ranked, std::greater());

  std::vector<Segment> chosen;
  for (BlockCount found = 0; found < wanted && !ranked.empty() && chosen.size() < kMostHomesAtOnce;) {
    std::ranges::pop_heap(ranked, std::greater());
    const uint32_t index = ranked.back().second;
    ranked.pop_back();
    chosen.push_back(survey.first + index);
    found += survey.sites[index].free - survey.sites[index].stocked;
  }
  return chosen;
}

std::optional<Span> empty_span(const Survey& survey, BlockCount blocks, Manners manners) {
  const auto needed = static_cast<uint32_t>((blocks + kSegmentBlocks - 1) / kSegmentBlocks);
  std::optional<Span> best;
  uint32_t shortest = UINT32_MAX;
  for_each_stretch(survey, manners, [&](uint32_t begin, uint32_t end) {
    if (end - begin < needed || end - begin >= shortest) return;
    shortest = end - begin;
    best = Span{survey.first + begin, needed};
  });
  return best;
}

std::vector<Span> likely_spans(const Survey& survey, BlockCount blocks, Manners manners) {
  std::vector<std::pair<BlockCount, Span>> found;
  const auto consider = [&](uint32_t begin, uint32_t end) {
    BlockCount free = 0;
    for (uint32_t index = begin; index < end; ++index) free += survey.sites[index].free;
    if (free >= blocks) found.emplace_back(free, Span{survey.first + begin, end - begin});
  };
  const auto size = static_cast<uint32_t>(survey.sites.size());
  if (manners == Manners::kKeepOut) {
    for (uint32_t index = 0; index < size; ++index) {
      if (!survey.sites[index].empty && !survey.sites[index].taken) consider(index, index + 1);
    }
  } else {
    for_each_stretch(survey, manners, [&](uint32_t begin, uint32_t end) {
      if (BlockCount{end - begin} * kSegmentBlocks < blocks)
        consider(std::max(begin, 1U) - 1, std::min(end + 1, size));
    });
  }
  std::ranges::stable_sort(found, std::greater(), [](const auto& item) { return item.first; });
  std::vector<Span> spans;
  spans.reserve(found.size());
  for (const auto& item : found) spans.push_back(item.second);
  return spans;
}

}  // namespace tenure::worker
