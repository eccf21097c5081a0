// The pool-wide cache's epochs and hints. A page gets its memory when a member first touches it.
#pragma once

#include "device/memory/members.h"
#include "device/memory/staging.h"

namespace tenure::device {

class CacheArea {
 public:
  CacheArea(const Memory& memory, Staging& staging, const Members& members);

  // REQUIRES: whole records of one region.
  Status load(const Call& call, const Range& range, std::span<std::byte> out);
  void swap(const Call& call, const Cas& cas, uint32_t index, Answer& misses);

 private:
  uint64_t* word_at(Address address);  // null if it has no memory and can get none, and so is 0
  bool allows(const Caller& caller, const Cas& cas) const;

  const Memory& memory_;
  Staging& staging_;
  const Members& members_;
  const Mapping words_;
  const SparseArray<bool> backed_;   // by page, as far as this process knows
  std::array<SpinLock, 256> locks_;  // so that a CAS's record can come before its effect
};

}  // namespace tenure::device
