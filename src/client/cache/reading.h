#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

// Loads the values that fit their buffers, with no word to the keeper.
// Loads those of the items that the host itself holds. It counts nothing.
void load_values(HostAccess& host, const HostAccess::IndexAndWorker& view, const CacheOptions& options,
                 const KeyNames& names, std::span<CacheGet* const> items);

void get_values(HostAccess& host, const CacheOptions& options, std::span<CacheGet> items);
// Where those shared values lie whose devices still let the host load. REQUIRES: an index, or no names.
std::vector<std::optional<Location>> find_loadable(HostAccess& host, const HostAccess::IndexAndWorker& view,
                                                   Duration patience, std::span<const HashedKey> names);

}  // namespace tenure::cache
