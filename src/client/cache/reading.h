#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

// Loads the values that fit their buffers, with no word to the keeper.
void get_values(HostAccess& host, const CacheOptions& options, std::span<CacheGet> items);

}  // namespace tenure::cache
