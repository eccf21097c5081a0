#include "client/cache/sharing/lots.h"

#include <algorithm>
#include <bitset>
#include <numeric>

namespace tenure::cache {
namespace {

using Roots = absl::InlinedVector<uint32_t, 4>;

// Disjoint sets of blocks.
class Groups {
 public:
  explicit Groups(uint32_t blocks) : parents_(blocks), sizes_(blocks, 1) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  uint32_t root_of(uint32_t block) {
    while (parents_.at(block) != block) block = parents_[block] = parents_[parents_[block]];
    return block;
  }

  Roots roots_of(const Index& index, EntryId value) {
    Roots roots;
    index.for_each_piece(index.entry(value),
                         [&](ValuePiece piece) { roots.push_back(root_of(raw(piece.block()))); });
    std::ranges::sort(roots);
    roots.erase(std::ranges::unique(roots).begin(), roots.end());
    return roots;
  }

  void join(const Roots& roots, BlockCount most) {
    BlockCount size = 0;
    for (const uint32_t root : roots) size += sizes_[root];
    if (size > most) return;
    for (const uint32_t root : roots) parents_[root] = roots[0];
    sizes_[roots[0]] = size;
  }

 private:
  std::vector<uint32_t> parents_;
  std::vector<BlockCount> sizes_;  // of the roots
};

}  // namespace

void Lot::add(const Lot& other) {
  blocks.insert(blocks.end(), other.blocks.begin(), other.blocks.end());
  bytes += other.bytes;
  for (const auto& [space, some] : other.spaces) spaces[space] += some;
  devices |= other.devices;
  hottest = std::max(hottest, other.hottest);
  coldest = std::min(coldest, other.coldest);
}

NamespaceId Lot::main_space() const {
  return std::ranges::max_element(spaces, {}, &BytesBySpace::value_type::second)->first;
}

// Kruskal's algorithm, with the time of use for a weight.
std::vector<Lot> divide(const Index& index, BlockCount most) {
  const uint32_t blocks = std::min(index.header().blocks_used, kMaxCacheBlocks);
  std::vector<std::pair<Instant, EntryId>> values;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    if (state::is_visible(word) && is_shared(index.entry(id).space))
      values.emplace_back(index.last_use(id), id);
  });
  if (most < blocks) std::ranges::sort(values, std::greater());
  Groups groups(blocks);
  for (const auto& [used, id] : values) groups.join(groups.roots_of(index, id), most);

  std::vector<Lot> lots(blocks);  // by root
  std::vector<Instant> last_used(blocks, Instant::min());
  for (const auto& [used, id] : values) {
    const IndexEntry& entry = index.entry(id);
    const Roots roots = groups.roots_of(index, id);
    if (roots.size() > 1) continue;
    lots[roots[0]].bytes += entry.room();
    lots[roots[0]].spaces[entry.space] += entry.room();
    index.for_each_piece(entry, [&, at = used](ValuePiece piece) {
      last_used[raw(piece.block())] = std::max(last_used[raw(piece.block())], at);
    });
  }
  for (uint32_t block = 0; block < blocks; ++block) {
    if (const Instant used = last_used[block]; used != Instant::min())
      lots[groups.root_of(block)].add({.blocks = {BlockId{block}}, .hottest = used, .coldest = used});
  }
  std::erase_if(lots, [](const Lot& lot) { return lot.blocks.empty(); });
  std::ranges::stable_sort(lots, std::greater(), &Lot::hottest);
  return lots;
}

std::vector<LooseValue> loose_values(const Index& index, std::span<const uint64_t> ways, const Lot* cut) {
  std::vector<bool> is_cut_off(ways.size());
  for (const BlockId id : cut != nullptr ? cut->blocks : std::vector<BlockId>())
    is_cut_off.at(raw(id)) = true;
  std::vector<LooseValue> values;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    const IndexEntry& entry = index.entry(id);
    if (!state::is_visible(word) || !is_shared(entry.space)) return;
    LooseValue value{index.last_use(id), {id, word}, entry.space, entry.room()};
    bool waits = false;
    std::bitset<2> sides;
    index.for_each_piece(entry, [&](ValuePiece piece) {
      sides.set(is_cut_off.at(raw(piece.block())) ? 1 : 0);
      waits |= ways[raw(piece.block())] == 0;
      value.devices |= ways[raw(piece.block())];
    });
    if (!waits && (cut == nullptr || sides.all())) values.push_back(value);
  });
  std::ranges::sort(values, std::greater(), &LooseValue::used);
  return values;
}

}  // namespace tenure::cache
