// Finds free blocks of one device.
#pragma once

#include "client/worker/back/placement.h"

namespace tenure::worker {

using Search = Placement;

}  // namespace tenure::worker
