// Reads and writes of the data blocks.
#pragma once

#include "worker/buffer.h"
#include "worker/call.h"
#include "worker/holding.h"

namespace tenure::worker {

// Through a handle, in pieces that each carry their block's word. REQUIRES: the range lies within the claim.
Cancel transfer(Handle handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);

// The device alone judges it. `expect` is as in a Range; without one it goes in one request. REQUIRES: at
// most kMaxAccessBytes.
Cancel transfer_raw(std::shared_ptr<Tenant> tenant, Address address, Word expect, Buffer buffer,
                    Duration timeout, Done<> done);

}  // namespace tenure::worker
