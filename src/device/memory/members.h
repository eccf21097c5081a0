// The hosts that the operator has made members of the pool-wide cache. Safe from any thread.
#pragma once

#include "device/memory/call.h"
#include "device/memory/memory.h"
#include "device/memory/sync.h"

namespace tenure::device {

class Members {
 public:
  Members(const Memory& memory, const CacheMembers& listed) : memory_(memory) { set(listed); }

  void set(const CacheMembers& listed) {
    for (Head head{}; raw(head) < kMaxHeads; head = head + 1)
      put(first_outsider_[raw(head)], listed.contains(head) ? listed.at(head) + 1 : 0);
  }
  // The list may be old, and the head another host's by now. The revocation between the two shows that.
  bool has(const Caller& caller) const {
    const uint32_t outsider = caller.role == Role::kWorker ? get(first_outsider_[raw(caller.head)]) : 0;
    return outsider != 0 && holder_of(get(memory_.policy(caller.head).key_floor).value()) < outsider;
  }

 private:
  const Memory& memory_;
  std::array<uint32_t, kMaxHeads> first_outsider_{};  // among each head's holders
};

}  // namespace tenure::device
