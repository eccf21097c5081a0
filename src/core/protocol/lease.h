// A take from a reserve asks no device, so it cannot hear of a fence. It goes by a lease instead, which
// begins when a worker loads its own head's record. No sweep frees an incarnation's blocks while it has one.
#pragma once

#include "core/base/units.h"

namespace tenure {

// By the worker's clock, from when it sent the load.
inline constexpr Duration kTakeLease = 1s;
// By the device's clock, which may be a little faster.
inline constexpr Duration kSweepWaitsFor = kTakeLease + 100ms;

}  // namespace tenure
