#include "worker/survey.h"

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr size_t kMostHomesAtOnce = 64;
// Reading a segment's table pays off well with this many free blocks, and barely with this few.
constexpr unsigned kWorthwhile = 96;
constexpr unsigned kMeagre = 8;
// Enough for two workers to share.
constexpr int kRoomy = 200;
// Below this share of empty segments, the rest are kept for contiguous claims.
constexpr unsigned kReservePercent = 10;

// From the best to the worst.
enum class Tier : uint8_t {
  kWorthwhile,  // the fullest first, so that sparse segments drain and become empty
  kSpareEmpty,
  kModest,
  kOfRuns,
  kLastEmpty,
  kRoomyHome,
  kMeagre,  // from here on, only for a claim that is waiting
  kHome,
  kEvacuating,
};

Tier tier_of(const Survey::Site& site, bool empties_to_spare) {
  if (site.taken && site.home.is_evacuating()) return Tier::kEvacuating;
  if (site.taken) return site.free - site.stocked >= kRoomy && !site.empty ? Tier::kRoomyHome : Tier::kHome;
  if (site.empty) return empties_to_spare ? Tier::kSpareEmpty : Tier::kLastEmpty;
  if (site.home == Home::of_runs() && site.free >= kMeagre) return Tier::kOfRuns;
  if (site.free >= kWorthwhile) return Tier::kWorthwhile;
  return site.free >= kMeagre ? Tier::kModest : Tier::kMeagre;
}

// The order within a tier. Empty segments open from the low end, which leaves long runs at the high end.
// Other ties fall by chance, so that workers who see the same picture choose differently.
uint64_t place_in(Tier tier, const Survey::Site& site, uint32_t index, uint64_t chance) {
  const uint64_t tie = static_cast<uint32_t>(index ^ chance);
  if (site.empty) return uint64_t{kSegmentBlocks} << 32 | (index ^ chance % 4);
  if (tier == Tier::kRoomyHome) return tie;
  return uint64_t{tier == Tier::kWorthwhile ? site.free : kSegmentBlocks - site.free} << 32 | tie;
}

bool has_empties_to_spare(const Survey& survey, unsigned percent) {
  const size_t empties =
      std::ranges::count_if(survey.sites, [](auto& site) { return site.empty && !site.taken; });
  return empties * 100 > survey.sites.size() * percent;
}

// Calls `visit(begin, end)` for each longest stretch of empty sites, those of no length too.
template <typename Visit>
void for_each_stretch(const Survey& survey, Manners manners, Visit visit) {
  const auto usable = [manners](const Survey::Site& site) {
    return site.empty && (!site.taken || manners == Manners::kTakeOver || site.home.is_evacuating());
  };
  const auto size = static_cast<uint32_t>(survey.sites.size());
  for (uint32_t begin = 0, end = 0; begin <= size; begin = ++end) {
    while (end < size && usable(survey.sites[end])) ++end;
    visit(begin, end);
  }
}

}  // namespace

std::vector<Segment> choose_homes(const Survey& survey, BlockCount needed, BlockCount ahead, uint64_t chance,
                                  uint32_t spread) {
  struct Choice {
    uint64_t rank;
    uint32_t index;
    Tier tier;
  };
  const bool empties_to_spare = has_empties_to_spare(survey, kReservePercent);
  std::vector<Choice> choices;
  choices.reserve(survey.sites.size());
  for (uint32_t index = 0; index < survey.sites.size(); ++index) {
    const Survey::Site& site = survey.sites[index];
    if (site.free <= site.stocked) continue;
    const Tier tier = tier_of(site, empties_to_spare);
    choices.push_back({uint64_t{raw(tier)} << 48 | place_in(tier, site, index, chance), index, tier});
  }

  if (const size_t passed = (chance >> 32) % std::min<size_t>(spread, choices.size() / 2 + 1)) {
    const auto kept = choices.begin() + static_cast<ptrdiff_t>(passed);
    std::ranges::nth_element(choices, kept, {}, &Choice::rank);
    choices.erase(choices.begin(), kept);
  }

  // Most helpings are of one or two segments, so finding each in turn beats sorting.
  std::vector<Segment> chosen;
  for (BlockCount found = 0;
       found < needed + ahead && !choices.empty() && chosen.size() < kMostHomesAtOnce;) {
    const auto best = std::ranges::min_element(choices, {}, &Choice::rank);
    const bool costly = best->tier >= Tier::kMeagre || (best->tier >= Tier::kOfRuns && found > 0);
    if (found >= needed && costly) break;
    chosen.push_back(survey.first + best->index);
    found += survey.sites[best->index].free - survey.sites[best->index].stocked;
    *best = choices.back();
    choices.pop_back();
  }
  return chosen;
}

BlockCount fair_helping(const Survey& survey, BlockCount wanted) {
  const size_t open = std::ranges::count(survey.sites, false, &Survey::Site::taken);
  return std::min(wanted, 1 + wanted * open / std::max<size_t>(survey.sites.size(), 1));
}

std::optional<Span> spare_span(const Survey& survey) {
  if (!has_empties_to_spare(survey, kReservePercent / 4)) return std::nullopt;
  return empty_span(survey, kSegmentBlocks, Manners::kKeepOut);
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
      if (!survey.sites[index].empty && survey.sites[index].home == Home::of_runs())
        consider(index, index + 1);
    }
  } else {
    for_each_stretch(survey, manners, [&](uint32_t begin, uint32_t end) {
      if (BlockCount{end - begin} * kSegmentBlocks < blocks) {
        consider(std::max(begin, 1U) - 1, std::min(end + 1, size));
      }
    });
  }
  std::ranges::stable_sort(found, std::greater(), [](const auto& item) { return item.first; });
  std::vector<Span> spans;
  spans.reserve(found.size());
  for (const auto& item : found) spans.push_back(item.second);
  return spans;
}

}  // namespace tenure::worker
