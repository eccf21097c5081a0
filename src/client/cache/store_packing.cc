// The part of Store by which cold shared values give their room to other hosts. Small ones leave only gaps,
// so the values of the emptiest blocks are moved into the gaps of the others.
#include "client/cache/store.h"

namespace tenure::cache {
namespace {

constexpr uint64_t kMostMovedForABlock = 2 * kBlockBytes;  // a value that reaches into it moves whole
constexpr BlockCount kMostClosed = 4;  // one part in so many, since sets go on in the rest

}  // namespace

uint64_t Store::shared_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [space, contents] : namespaces_) bytes += is_shared(space) ? contents.bytes : 0;
  return bytes;
}

// A private value that is older still would go first, and those keep their fair share.
bool Store::evicts_instead_of_claiming(NamespaceId space) {
  if (!horizon_ || !is_shared(space)) return false;
  const Instant used = oldest_shared_use();
  return used < Instant::clock::now() - *horizon_ && used <= order_.oldest_use();
}

uint64_t Store::evict_shared(uint64_t bytes, Duration older_than) {
  const uint64_t before = value_bytes_;
  const Instant used_before = Instant::clock::now() - older_than;
  while (before - value_bytes_ < bytes && oldest_shared_use() < used_before)
    evict_oldest(shared_order_, CacheEvent::kAskedBack);
  return before - value_bytes_;
}

std::vector<BlockId> Store::cheapest_to_empty(BlockCount most) const {
  std::vector<uint64_t> costs(blocks_.size());
  index_.for_each_entry([&](EntryId id, uint64_t word) {
    if ((word & state::kValid) == 0) return;
    const IndexEntry& entry = index_.entry(id);
    // A private value never moves: only a shared one's deletes and clears allow for that.
    const uint64_t cost = is_shared(entry.space) ? entry.room() : kMostMovedForABlock + 1;
    std::optional<BlockId> last;
    index_.for_each_piece(entry, [&](ValuePiece piece) {
      if (std::exchange(last, piece.block()) != piece.block()) costs.at(raw(piece.block())) += cost;
    });
  });
  std::vector<BlockId> ids;
  for (BlockId id{}; raw(id) < blocks_.size(); id = id + 1) {
    if (takes_values(id) && may_shed(id) && !has_writers(id) && costs[raw(id)] <= kMostMovedForABlock)
      ids.push_back(id);
  }
  most = std::min<BlockCount>(most, ids.size());
  std::ranges::partial_sort(ids, ids.begin() + static_cast<ptrdiff_t>(most), {},
                            [&](BlockId id) { return costs[raw(id)]; });
  size_t fitting = 0;
  for (uint64_t needed = 0; fitting < most; ++fitting) {
    needed += costs[raw(ids[fitting])] + free_.free_in(ids[fitting]);
    if (needed > free_.free_bytes()) break;
  }
  ids.resize(fitting);
  return ids;
}

Store::Packing Store::begin_packing(BlockCount most) {
  Packing packing{cheapest_to_empty(std::min(most, block_count_ / kMostClosed + 1))};
  if (packing.blocks.empty()) return packing;
  is_packing_ = takes_short_pieces_ = true;
  for (const BlockId id : packing.blocks) free_.set_open(id, false);
  index_.for_each_entry(
      [&, ids = std::set(packing.blocks.begin(), packing.blocks.end())](EntryId id, uint64_t word) {
        const IndexEntry& entry = index_.entry(id);
        if (!state::is_visible(word) || (word & state::kStored) == 0 || !has_piece_in(entry, ids)) return;
        std::optional<Location> from = index_.locate({id, word});
        if (!from || !is_reachable(entry)) return;
        Copy copy{.from = std::move(*from), .to = {.size = entry.size}};
        Home home{Era{copy.from.runs.at(0).permit.era}};
        for (uint64_t missing = entry.room(); missing > 0; missing -= copy.pieces.back().length()) {
          std::optional<ValuePiece> piece = take_piece(entry.space, entry.room(), missing, &home);
          if (!piece) piece = take_piece(entry.space, entry.room(), missing, nullptr);
          if (!piece) {
            for (const ValuePiece taken : copy.pieces) free_.give_back(taken);
            return;
          }
          copy.pieces.push_back(*piece);
        }
        for (const ValuePiece piece : copy.pieces) {
          copy.to.runs.push_back(index_.run_of(piece));
          ++writers_.at(raw(piece.block()));
          residue_.remove(piece);
        }
        packing.copies.push_back(std::move(copy));
      });
  return packing;
}

// The copy is added only now, as a set that replaces the value would be. Whoever is erasing the key meanwhile
// either stops that here, or finds the copy by its next walk. A clear that may have passed it begins again.
bool Store::replace_by(const Copy& copy) {
  const EntryRef value = copy.from.entry;
  const IndexEntry& entry = index_.entry(value.id());
  const auto stands = [&] {
    const uint64_t word = entry.state;
    return value.is_current(word) && state::is_visible(word);
  };
  const auto is_gone = [this](BlockId id) { return !is_held(id); };
  if (!stands() || !editor_.is_newest(value) || has_piece_where(entry, is_gone) ||
      std::ranges::any_of(copy.pieces, is_gone, &ValuePiece::block))
    return false;
  const HashedKey name{{entry.hash[0], entry.hash[1]}, entry.space};
  const std::optional<uint64_t> digest = index_.noted_digest(copy.from);
  const std::optional<EntryRef> added =
      digest && editor_.find_unused_entry() ? editor_.add(name, entry.size, copy.pieces) : std::nullopt;
  if (!added) return false;
  charge(name.space, entry.room());
  ++index_.header().inheritances;
  if (!stands()) index_.withdraw(*added);
  index_.note_digest({.entry = *added, .runs = copy.to.runs}, *digest);
  date(added->id(), index_.set_at(value.id()));
  index_.finish(*added, index_.last_use(value.id()));
  settle(*added);
  discard(value, true, true);
  return true;
}

void Store::end_packing(const Packing& packing, absl::FunctionRef<bool(const Location&)> may_move_to) {
  for (const Copy& copy : packing.copies) {
    if (copy.is_whole && may_move_to(copy.to) && replace_by(copy)) continue;
    for (const ValuePiece piece : copy.pieces) {
      --writers_.at(raw(piece.block()));
      copy.stores == Stores::kMayLand ? free_.spoil(piece) : free_.give_back(piece);
      if (copy.is_whole) residue_.add(piece);  // the value may be deleted
    }
  }
  for (const BlockId id : packing.blocks) {
    if (takes_values(id)) free_.set_open(id, true);
  }
  is_packing_ = false;
}

}  // namespace tenure::cache
