// How long a host is spared the fence for silence when it has a reason to be silent.
#pragma once

#include "core/base/units.h"

namespace tenure {

// The most that is given at once, as for a stopped agent to come back.
inline constexpr Duration kGrace = 60s;
// How much of that is asked of a device at a time, when workers stand in.
inline constexpr Duration kGraceStep = 5s;

}  // namespace tenure
