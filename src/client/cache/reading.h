#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

struct LoadWaits {
  explicit LoadWaits(const CacheOptions& options) : LoadWaits(options.timeout, options.timeout / 2) {}
  LoadWaits(Duration for_answer, Duration most_silence) : timeout(for_answer), silence(most_silence) {}

  Duration timeout;
  Duration silence;  // a device that has been silent for longer is not asked
};

// Loads the values that fit their buffers, with no word to the keeper.
// Loads those of the items that the host itself holds. It counts nothing.
void load_values(HostAccess& host, const HostAccess::IndexAndWorker& view, LoadWaits waits,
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
