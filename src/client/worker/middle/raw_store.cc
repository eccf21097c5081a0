#include "client/worker/middle/raw_store.h"

#include <algorithm>

namespace tenure::worker {

void RawStore::enter(const Range& range) {
  if (range.length == 0) return;
  const uint64_t start = raw(range.address);
  for (uint64_t index = start / kBlockBytes; index * kBlockBytes < start + range.length; ++index) {
    const Block block = Block{} + index;
    if (tenancy_.session.is_mine(block)) places_.push_back(tenancy_.raw_stores.emplace(block, this));
  }
}

void RawStore::leave_blocks() {
  for (const auto place : std::exchange(places_, {})) tenancy_.raw_stores.erase(place);
}

void RawStore::end() {
  leave_blocks();
  for (const auto& [handle, turns_before] : std::exchange(accesses_, {})) handle->end_access(turns_before);
}

bool RawStore::reaches(const DeviceTenancy& tenancy, std::span<const TableEntry> entries) {
  const auto awaits = [&tenancy](const TableEntry& entry) {
    return tenancy.raw_stores.contains(entry.block);
  };
  return !tenancy.raw_stores.empty() && std::ranges::any_of(entries, awaits);
}

void RawStore::join_accesses(Holding& holding) {
  const auto& stores = holding.tenancy->raw_stores;
  if (stores.empty()) return;
  for (const TableEntry& entry : holding.entries) {
    for (auto [store, end] = stores.equal_range(entry.block); store != end; ++store) {
      store->second->accesses_.emplace_back(&holding, holding.begin_access());
    }
  }
}

}  // namespace tenure::worker
