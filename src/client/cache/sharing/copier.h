// Fetches a leaving host's values into room that its heir has reserved for them.
#pragma once

#include <stop_token>

#include "client/cache/sharing/manifest.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

struct Copy {
  size_t place = 0;  // in the manifest
  KeyHash hash{};
  // It is older than the fetch. So a fence, after which deletes would pass this host by, ends the copy too.
  Location room;
  std::optional<uint64_t> digest;  // once it is whole
  bool may_land = false;
};

// On a thread of its own. It stops at the first failure of a device or of the giver.
void fetch_copies(Worker& worker, Switchboard& board, Head giver, Era via, std::span<Copy> copies,
                  const std::stop_token& stop);

}  // namespace tenure::cache
