#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

// Has the keeper reserve room, stores the values, and shows them to readers. Erases the keys whose sets fail.
void set_values(HostAccess& host, const CacheOptions& options, const KeyNames& names,
                std::span<CacheSet> items, const CacheGroup& group);
// After that, for the values that the same keys have under other names.
void erase_old_values(HostAccess& host, const CacheOptions& options, const KeyNames& names,
                      std::span<const CacheSet> items);

}  // namespace tenure::cache
