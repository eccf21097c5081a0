#include "daemons/manager/run_place.h"

#include <algorithm>
#include <numeric>

namespace tenure::manager {
namespace {

constexpr size_t kSegmentsOfEachKind = 32;
constexpr uint64_t kNever = uint64_t{1} << 32;  // more than any place that can be emptied costs
// A rich host's place has under this part of blocks that are owed to others. With any more, each run would
// leave as much free as it found, and so make the next one fit too, until their caches were empty.
constexpr BlockCount kOwedPart = 16;

BlockCount units_for(BlockCount blocks, BlockCount unit) { return (blocks + unit - 1) / unit; }

uint64_t cost_of(Word word, const RunTerms& terms, const Holders& holders) {
  if (word.is_free()) return 0;
  const std::optional<Clearing::Party> party = holder_of(word);
  const auto found = party ? holders.find(*party) : holders.end();
  if (found == holders.end()) return kNever;
  const Holder& holder = found->second;
  // One that does not evict may be doing nothing but wait. So may one that did until just now, so its blocks
  // come last.
  if (party == terms.party && holder.slowness != Holder::kListener)
    return holder.slowness == Holder::kEvicting ? kNever / 2 / (terms.blocks + Clearing::kGroup) : kNever;
  const bool is_spared = holder.is_owed && terms.is_rich && word.owner().head() != terms.head;
  return is_spared ? kNever / std::max<BlockCount>(terms.blocks / kOwedPart, 1) : holder.slowness;
}

// The best among `words`, which begin at the group of `first`, with its cost.
std::optional<std::pair<uint64_t, Clearing>> best_place(Block first, std::span<const Word> words,
                                                        const RunTerms& terms, const Holders& holders,
                                                        std::span<const Clearing> taken) {
  std::vector<uint64_t> before(1);  // the cost of the blocks before each
  for (Block block = first; const Word word : words) {
    before.push_back(before.back() +
                     (terms.shunned.contains(block) ? kNever : cost_of(word, terms, holders)));
    block = block + 1;
  }
  const BlockCount length = units_for(terms.blocks, Clearing::kGroup) * Clearing::kGroup;
  std::optional<std::pair<uint64_t, Clearing>> best;
  for (size_t start = 0; start + terms.blocks <= words.size(); start += Clearing::kGroup) {
    const uint64_t cost = before[std::min(start + length, words.size())] - before[start];
    const Clearing place{(raw(first) + start) / Clearing::kGroup, length / Clearing::kGroup, terms.party};
    const auto overlaps = [place](Clearing other) { return other.overlaps(place.first_group, place.groups); };
    if (cost < (best ? best->first : kNever) && std::ranges::none_of(taken, overlaps)) best = {cost, place};
  }
  return best;
}

// The first segments of some stretches of that `length`.
std::set<uint32_t> sample(std::span<const Occupancy> used, size_t length, Runtime& runtime) {
  std::vector<std::pair<BlockCount, uint32_t>> all;
  for (uint32_t first = 0; first + length <= used.size(); ++first) {
    const auto stretch = used.subspan(first, length);
    all.emplace_back(std::accumulate(stretch.begin(), stretch.end(), BlockCount{}), first);
  }
  std::ranges::sort(all);
  std::set<uint32_t> some;
  for (size_t rank = 0; rank < all.size() && rank * length < kSegmentsOfEachKind; ++rank)
    some.insert({all[rank].second, all[runtime.random() % all.size()].second});
  return some;
}

}  // namespace

std::optional<Clearing::Party> holder_of(Word word) {
  const Owner owner = word.owner();
  if (owner.state() != BlockState::kOwned) return std::nullopt;
  return Clearing::party_of(owner.head(), owner.slot());
}

Task<std::optional<Clearing>> find_place(Channel& channel, const Layout& layout, RunTerms terms,
                                         const Holders& holders, std::vector<Clearing> taken) {
  Future<Reply> sizing = channel.load(layout.capacity.start, sizeof(Capacity));
  const Reply counts = co_await channel.load(layout.occupancy.start, layout.segments() * sizeof(Occupancy));
  const Reply size = co_await sizing;
  if (!size.ok() || !counts.ok()) co_return std::nullopt;
  const BlockCount capacity = read_as<Capacity>(size.payload).of(layout.blocks);
  std::vector<Occupancy> used = read_all<Occupancy>(counts.payload);
  used.resize(units_for(capacity, kSegmentBlocks));

  const BlockCount length = units_for(terms.blocks, kSegmentBlocks) * kSegmentBlocks;
  std::map<Block, Future<Reply>> loads;
  for (const uint32_t segment : sample(used, length / kSegmentBlocks, channel.runtime())) {
    const Block first = first_block_of(Segment{segment});
    const BlockCount blocks = std::min(length, capacity - raw(first));
    loads.emplace(first, channel.load(layout.table.at(raw(first)), blocks * sizeof(Word)));
  }
  std::optional<std::pair<uint64_t, Clearing>> best;
  for (auto& [first, load] : loads) {
    const Reply words = co_await load;
    const auto place = best_place(first, read_all<Word>(words.payload), terms, holders, taken);
    if (place && (!best || place->first < best->first)) best = place;
  }
  co_return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace tenure::manager
