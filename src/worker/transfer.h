// Reads and writes of the data blocks.
#pragma once

#include <variant>

#include "worker/call.h"
#include "worker/holding.h"

namespace tenure::worker {

// The caller's buffer: bytes to write, or room to read into.
using Source = ByteView;
using Target = std::span<std::byte>;
using Buffer = std::variant<Source, Target>;

inline size_t size_of(const Buffer& buffer) {
  return std::visit([](auto bytes) { return bytes.size(); }, buffer);
}

// Through a handle, in pieces that each carry their block's word. REQUIRES: the range lies within the claim.
Cancel transfer(Handle handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);

// In one request, which the device alone judges. `expect` is as in a Range. REQUIRES: at most
// kMaxAccessBytes.
Cancel transfer_raw(std::shared_ptr<Tenant> tenant, Address address, Word expect, Buffer buffer,
                    Duration timeout, Done<> done);

}  // namespace tenure::worker
