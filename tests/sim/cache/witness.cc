// The linker puts these between the store and two functions that every eviction calls, in this order.
#include "witness.h"

#include "client/cache/counts.h"
#include "client/cache/index.h"
#include "guest.h"

namespace tenure::sim {

using namespace cache;

void count(EvictionCounts* counts, NamespaceId space, CacheEvent cause) asm("__real_" TENURE_COUNT_EVICTION);
void withdraw(const Index* index, EntryRef ref) asm("__real_" TENURE_WITHDRAW);
void note_cause(EvictionCounts* counts, NamespaceId space,
                CacheEvent cause) asm("__wrap_" TENURE_COUNT_EVICTION);
void note_victim(const Index* index, EntryRef ref) asm("__wrap_" TENURE_WITHDRAW);

namespace {

thread_local std::optional<CacheEvent> counted;

Eviction describe(const Index& index, EntryId victim, CacheEvent cause) {
  Eviction eviction{cause};
  for (auto& ages : eviction.oldest) ages.fill(Eviction::kNone);
  const Instant now = Instant::clock::now();
  index.for_each_entry([&](EntryId id, uint64_t word) {
    if (id != victim && ((word & state::kStored) == 0 || !state::is_visible(word))) return;
    const IndexEntry& entry = index.entry(id);
    unsigned devices = 0;
    index.for_each_piece(entry, [&](ValuePiece piece) {
      devices |= 1U << index.permit(piece.block()).block() / kWitnessedDeviceBlocks;
    });
    const auto size = static_cast<uint32_t>(entry.size);
    const Duration age = now - index.last_use(id);
    if (id == victim) {
      eviction.space = size % kSpaces;
      eviction.devices = devices;
      eviction.size = size;
      eviction.age = age;
      return;
    }
    eviction.bytes += size;
    Duration& oldest = eviction.oldest.at(size % kSpaces).at(devices);
    oldest = std::max(oldest, age);
  });
  return eviction;
}

}  // namespace

void note_cause(EvictionCounts* counts, NamespaceId space, CacheEvent cause) {
  if (guest::setup().tells_evictions) counted = cause;
  count(counts, space, cause);
}

void note_victim(const Index* index, EntryRef ref) {
  if (const std::optional<CacheEvent> cause = std::exchange(counted, {}))
    guest::send_mail(bytes_of(describe(*index, ref.id(), *cause)));
  withdraw(index, ref);
}

}  // namespace tenure::sim
