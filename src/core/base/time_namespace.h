// A container may have a monotonic clock of its own, as one that is restored from a checkpoint does.
#pragma once

#include "core/base/units.h"

namespace tenure {

// How far this process's monotonic clock is ahead of the machine's. Subtract it from every reading that
// another process will see. Throws std::system_error if no descriptor is free.
Duration monotonic_lead();

}  // namespace tenure
