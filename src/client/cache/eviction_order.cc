#include "client/cache/eviction_order.h"

#include <algorithm>

namespace tenure::cache {
namespace {

constexpr uint64_t kNever = UINT64_MAX;

}  // namespace

size_t EvictionOrder::most() const { return std::max<size_t>(1024, index_.entries_used() / 16); }

void EvictionOrder::add(EntryRef ref) {
  const uint64_t used = index_.entry(ref.id()).used;
  if (used >= horizon_ || !eligible_(index_.entry(ref.id()))) return;
  heap_.push_back({used, ref});
  std::ranges::push_heap(heap_, std::greater());
  if (heap_.size() < 2 * most()) return;
  prune();
  std::ranges::make_heap(heap_, std::greater());
}

void EvictionOrder::prune() {
  const auto first_dropped = heap_.begin() + static_cast<ptrdiff_t>(most());
  std::ranges::nth_element(heap_, first_dropped);
  horizon_ = first_dropped->used;
  heap_.erase(first_dropped, heap_.end());
}

void EvictionOrder::collect() {
  horizon_ = kNever;
  index_.for_each_entry([this](EntryId id, uint64_t word) {
    const IndexEntry& entry = index_.entry(id);
    if ((word & state::kStored) == 0 || entry.used >= horizon_ || !eligible_(entry)) return;
    heap_.push_back({entry.used, {id, word}});
    if (heap_.size() >= 2 * most()) prune();
  });
  std::ranges::make_heap(heap_, std::greater());
}

std::optional<EntryRef> EvictionOrder::take_oldest() {
  // Readers that never rest could refresh every candidate for eviction again and again, so only so many
  // candidates are passed over.
  for (size_t passed_over = 0; !heap_.empty() || horizon_ != kNever;) {
    if (heap_.empty()) {
      collect();
      continue;
    }
    std::ranges::pop_heap(heap_, std::greater());
    const UsedValue oldest = heap_.back();
    heap_.pop_back();
    const IndexEntry& entry = index_.entry(oldest.ref.id());
    if (const uint64_t word = entry.state; !oldest.ref.is_current(word) || (word & state::kStored) == 0)
      continue;
    if (entry.used == oldest.used || ++passed_over > 4 * most()) return oldest.ref;
    add(oldest.ref);
  }
  return std::nullopt;
}

Instant EvictionOrder::oldest_use() {
  const std::optional<EntryRef> oldest = take_oldest();
  if (oldest) add(*oldest);
  return oldest ? index_.last_use(oldest->id()) : Instant::clock::now();
}

bool EvictionOrder::is_empty() {
  const std::optional<EntryRef> oldest = take_oldest();
  if (oldest) add(*oldest);
  return !oldest;
}

bool EvictionOrder::has_older(Instant before, uint64_t bytes) const {
  uint64_t found = 0;
  const auto count = [&](EntryId id) {
    const IndexEntry& entry = index_.entry(id);
    if ((entry.state & state::kStored) != 0 && index_.last_use(id) < before && eligible_(entry))
      found += entry.room();
  };
  // The heap nearly always has enough, which spares a pass over the index.
  for (const UsedValue& value : heap_) {
    if (value.ref.is_current(index_.entry(value.ref.id()).state)) count(value.ref.id());
    if (found >= bytes) return true;
  }
  found = 0;
  for (EntryId id{1}; raw(id) < index_.entries_used() && found < bytes; id = id + 1) count(id);
  return found >= bytes;
}

}  // namespace tenure::cache
