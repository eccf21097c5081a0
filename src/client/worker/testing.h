// For unit tests of a worker.
#pragma once

#include "control/pool/testing.h"
#include "core/protocol/grant.h"

namespace tenure::worker {

// Adds devices of `blocks` each to an empty pool, and returns a grant for all of them on head 0.
inline Grant grant_on_new_devices(control::TestPool& pool, size_t devices, BlockCount blocks) {
  Grant grant;
  while (grant.devices.size() < devices) {
    const Credential credential{pool.add(blocks).worker(0).identity()};
    grant.devices.push_back({pool.sites.back().endpoint, grant.devices.size() * blocks, blocks, credential});
  }
  return grant;
}

}  // namespace tenure::worker
