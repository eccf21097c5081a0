// The lock that a worker's threads share.
#pragma once

#include <thread>

#include "core/base/spin_lock.h"
#include "core/base/system.h"

namespace tenure::worker {

// Waiters back off, so that the holder keeps the line in its cache. If it seems to have lost its core, they
// offer theirs.
inline void back_off(uint64_t tries) {
  constexpr uint64_t kFewestPauses = 128;
  constexpr uint64_t kDoublings = 3;
  for (uint64_t left = kFewestPauses << std::min(tries, kDoublings); left > 0; --left) relax_cpu();
  if (tries >= kDoublings) std::this_thread::yield();
}

using SpinLock = BasicSpinLock<back_off>;

}  // namespace tenure::worker
