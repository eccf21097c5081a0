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
  for (const auto& [space, some] : other.spaces) spaces[space] += some;
  links += other.links;
  devices |= other.devices;
  hottest = std::max(hottest, other.hottest);
}

Stock::Stock(const Index& index, std::vector<Way> ways) : index_(index), ways_(std::move(ways)) { lots(); }

// Kruskal's algorithm, with the time of use for a weight.
std::vector<Lot> Stock::divide(BlockCount most) {
  const auto blocks = static_cast<uint32_t>(ways_.size());
  std::vector<std::pair<Instant, EntryId>> values;
  index_.for_each_entry([&](EntryId id, uint64_t word) {
    if (!state::is_visible(word) || !is_shared(index_.entry(id).space)) return;
    bool is_forsaken = false;
    index_.for_each_piece(index_.entry(id), [&](ValuePiece piece) {
      if (!ways_.at(raw(piece.block())).is_forsaken) return;
      is_forsaken = true;
      obstacles_.insert(piece.block());
    });
    if (!is_forsaken) values.emplace_back(index_.last_use(id), id);
  });
  if (most < blocks) std::ranges::sort(values, std::greater());
  Groups groups(blocks);
  for (const auto& [used, id] : values) groups.join(groups.roots_of(index_, id), most);

  std::vector<Lot> lots(blocks);  // by root
  std::vector<bool> has_values(blocks);
  for (const auto& [used, id] : values) {
    const IndexEntry& entry = index_.entry(id);
    const Roots roots = groups.roots_of(index_, id);
    if (roots.size() != 1) continue;
    Lot& lot = lots[roots[0]];
    size_t pieces = 0;
    index_.for_each_piece(entry, [&](ValuePiece piece) {
      has_values[raw(piece.block())] = true;
      ++pieces;
    });
    lot.spaces[entry.space] += entry.room();
    lot.links += links_for(pieces);
    lot.hottest = std::max(lot.hottest, used);
  }
  for (uint32_t block = 0; block < blocks; ++block) {
    if (has_values[block])
      lots[groups.root_of(block)].add({.blocks = {BlockId{block}}, .devices = ways_[block].device});
  }
  std::erase_if(lots, [](const Lot& lot) { return lot.blocks.empty(); });
  std::ranges::stable_sort(lots, std::greater(), &Lot::hottest);
  return lots;
}

const std::vector<Lot>& Stock::lots(BlockCount most) {
  if (const auto found = lots_.find(most); found != lots_.end()) return found->second;
  std::vector<Lot>& lots = lots_[most] = divide(most);
  std::erase_if(lots, [&](const Lot& lot) {
    const auto waits = std::ranges::find_if(lot.blocks, std::bind_front(&Stock::lacks, this));
    if (waits == lot.blocks.end()) return false;
    if (most < kMaxCacheBlocks) return true;
    obstacles_.insert(*waits);
    for (const BlockId id : lot.blocks) ways_[raw(id)].device = 0;
    return true;
  });
  return lots;
}

void Stock::remove(std::span<const BlockId> ids) {
  if (std::ranges::all_of(ids, std::bind_front(&Stock::lacks, this))) return;
  for (const BlockId id : ids) ways_.at(raw(id)).device = 0;
  std::erase_if(lots_, [](const auto& lots) { return lots.first < kMaxCacheBlocks; });
  values_.reset();
  std::erase_if(lots_.at(kMaxCacheBlocks), [this](const Lot& lot) {
    if (std::ranges::none_of(lot.blocks, std::bind_front(&Stock::lacks, this))) return false;
    for (const BlockId id : lot.blocks) ways_[raw(id)].device = 0;
    return true;
  });
}

bool Stock::has(EntryRef value) const {
  const uint64_t word = index_.entry(value.id()).state;
  return value.is_current(word) && state::is_visible(word);
}

std::span<const LooseValue> Stock::values() {
  if (!values_) {
    values_ = list(nullptr);
    gone_ = 0;
  }
  while (gone_ < values_->size() && !has((*values_)[gone_].entry)) ++gone_;
  return std::span(*values_).subspan(gone_);
}

std::vector<LooseValue> Stock::list(const Lot* cut) const {
  std::vector<bool> is_cut_off(ways_.size());
  for (const BlockId id : cut != nullptr ? cut->blocks : std::vector<BlockId>())
    is_cut_off.at(raw(id)) = true;
  std::vector<LooseValue> values;
  index_.for_each_entry([&](EntryId id, uint64_t word) {
    const IndexEntry& entry = index_.entry(id);
    if (!state::is_visible(word) || !is_shared(entry.space)) return;
    LooseValue value{index_.last_use(id), {id, word}, entry.space, entry.room()};
    bool waits = false;
    std::bitset<2> sides;
    index_.for_each_piece(entry, [&](ValuePiece piece) {
      sides.set(is_cut_off.at(raw(piece.block())) ? 1 : 0);
      waits |= lacks(piece.block());
      value.devices |= ways_[raw(piece.block())].device;
    });
    if (!waits && (cut == nullptr || sides.all())) values.push_back(value);
  });
  std::ranges::sort(values, std::greater(), &LooseValue::used);
  return values;
}

}  // namespace tenure::cache
