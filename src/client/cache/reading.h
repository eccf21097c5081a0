#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

// Loads those of the items that the host itself holds, with no word to the keeper. It counts nothing.
void load_values(HostAccess& host, const HostAccess::IndexAndWorker& view, const CacheOptions& options,
                 const KeyNames& names, std::span<CacheGet* const> items);

void get_values(HostAccess& host, const CacheOptions& options, std::span<CacheGet> items);

struct OwnValue {
  size_t at = 0;  // among a call's keys
  Location location;
};

// Those of the shared values whose devices still let the host load.
std::vector<OwnValue> loadable_among(HostAccess& host, const HostAccess::IndexAndWorker& view,
                                     Duration patience, const KeyNames& names,
                                     std::span<const std::string_view> keys, std::vector<OwnValue> values);

}  // namespace tenure::cache
