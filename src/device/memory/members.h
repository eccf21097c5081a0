// The hosts that the policy has as members of the pool-wide cache. Safe from any thread.
#pragma once

#include "device/memory/call.h"
#include "device/memory/memory.h"
#include "device/memory/sync.h"

namespace tenure::device {

class Members {
 public:
  explicit Members(const Memory& memory) : memory_(memory) {}

  // A membership may be older than the head's holder, or newer. The last revocation shows who that is, and
  // so does its key, if this device has missed the revocation.
  bool has(const Caller& caller) const {
    return caller.role == Role::kWorker &&
           get(memory_.at(memory_.layout().members, raw(caller.head)))
               .admits(holder_of(std::max<uint32_t>(get(memory_.policy(caller.head).key_floor).value(),
                                                    get(memory_.tokens(caller.head).first_key))));
  }

 private:
  const Memory& memory_;
};

}  // namespace tenure::device
