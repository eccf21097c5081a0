// For unit tests of a worker.
#pragma once

#include "client/worker/worker_core.h"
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

// Stands in for the agent of a head that is attached to every device, or soon will be.
inline Task<> keep_beating(control::TestPool& pool, uint16_t head) {
  co_await sleep(pool, 0s);
  for (uint64_t beat = 1;; ++beat) {
    for (device::Rig& rig : pool.rigs) {
      const Identity agent{rig.device->info().id, rig.record(head).tenancy.number(), {}, 0, Head{head},
                           Role::kAgent};
      rig.connect(agent)
          .at(device::kStart + pool.now().time_since_epoch())
          .store(rig.layout.heads.at(head) + offsetof(HeadRecord, beat), beat);
      rig.drain();
    }
    co_await sleep(pool, 250ms);
  }
}

// A claim's blocks with no handle, so that a test may release any part of them.
struct WonBlocks {
  std::shared_ptr<DeviceTenancy> tenancy;
  Entries entries;
};

inline void claim_blocks(WorkerCore& core, ClaimRequest request, Duration timeout, Done<WonBlocks> done) {
  core.claim(request, timeout, [&core, done = std::move(done)](Result<Handle> claim) mutable {
    if (!claim.ok()) return done(claim.error());
    const Handle holding = std::move(claim).value();
    core.ledger().remove(*holding);
    done(WonBlocks{holding->tenancy, holding->entries});
  });
}

}  // namespace tenure::worker
