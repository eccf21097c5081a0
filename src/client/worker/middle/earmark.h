// Held blocks of one device that wait for the insert whose victims they were. No other claim renews them, and
// they do not leave. It ends with its last owner, on any thread.
#pragma once

#include <atomic>

#include "core/base/units.h"

namespace tenure::worker {

struct Earmark {
  const BlockCount most;  // that the insert could use
  const Instant until;
  std::atomic<BlockCount> blocks;  // it grows outside the lock, as victims end
};

}  // namespace tenure::worker
