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
      put(holders_[raw(head)], listed.contains(head) ? listed.at(head) : kNobody);
  }
  // The list may be older than the head's holder, or newer. The last revocation shows who that is, and so
  // does its key, if this device has missed the revocation. It may also be older than the end of a
  // membership.
  bool has(const Caller& caller) const {
    const uint32_t listed = caller.role == Role::kWorker ? get(holders_[raw(caller.head)]) : kNobody;
    return listed != kNobody &&
           !get(memory_.at(memory_.layout().member_edits, raw(caller.head))).shuts_out(listed) &&
           listed == holder_of(std::max<uint32_t>(get(memory_.policy(caller.head).key_floor).value(),
                                                  get(memory_.tokens(caller.head).first_key)));
  }

 private:
  static constexpr uint32_t kNobody = UINT32_MAX;

  const Memory& memory_;
  std::array<uint32_t, kMaxHeads> holders_{};
};

}  // namespace tenure::device
