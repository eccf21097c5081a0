// The hosts that the operator has made members of the pool-wide cache. Safe from any thread.
#pragma once

#include "device/memory/call.h"
#include "device/memory/sync.h"

namespace tenure::device {

class Members {
 public:
  explicit Members(const HeadSet& heads) { set(heads); }

  void set(const HeadSet& heads) {
    for (size_t head = 0; head < kMaxHeads; ++head) put(is_member_[head], heads[head]);
  }
  bool has(const Caller& caller) const {
    return caller.role == Role::kWorker && get(is_member_[raw(caller.head)]);
  }

 private:
  std::array<bool, kMaxHeads> is_member_{};
};

}  // namespace tenure::device
