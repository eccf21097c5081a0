// Reads and writes of the data blocks.
#pragma once

#include "client/worker/call.h"
#include "client/worker/front/holding.h"
#include "client/worker/middle/buffer.h"

namespace tenure::worker {

struct Deadline {
  Instant at;
  Duration timeout{};
  // It lasts until the device has moved none of this worker's data for `timeout`, and so is never refused.
  bool patient = false;
};

// How many of the `rest` of an access's bytes go in the request that begins at `offset`.
uint64_t piece_at(uint64_t offset, uint64_t rest);

// Through a handle, in pieces that each carry their block's word. REQUIRES: the range lies within the claim.
Cancel transfer(Handle handle, uint64_t offset, Buffer buffer, Deadline deadline, Done<> done);

struct RawRun {
  uint64_t position = 0;  // in the buffer
  Range range;
  uint64_t sent_before = 0;  // for the transfer to fill in
};
using RawRuns = absl::InlinedVector<RawRun, 1>;

// The device alone judges these. A run that expects no word must be a load's only one. It may go in one
// request, and so has at most kMaxAccessBytes. REQUIRES: there are runs, and they lie within the buffer.
Cancel transfer_raw(std::shared_ptr<DeviceTenancy> tenancy, RawRuns runs, Buffer buffer, Deadline deadline,
                    Done<> done);

}  // namespace tenure::worker
