#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

// A prompt whose pages are being set, from first to last.
struct Prompt {
  std::span<const std::string_view> before;
  std::span<const CacheSet> pages;
  // Each page is dated just before the one before it, and none that is this new is evicted for the next.
  Instant coldest = Instant::clock::now();
  bool is_cut = false;  // a page has found no room, so the rest would be of no use
};

struct Placing {
  CacheGroup group;
  Prompt* prompt = nullptr;
};

// Has the keeper reserve room, stores the values, and shows them to readers. Erases the keys whose sets fail.
void set_values(HostAccess& host, const CacheOptions& options, const KeyNames& names,
                std::span<CacheSet> items, const Placing& placing);
// After that, for the values that the same keys have under other names.
void erase_old_values(HostAccess& host, const CacheOptions& options, const KeyNames& names,
                      std::span<const CacheSet> items);

}  // namespace tenure::cache
