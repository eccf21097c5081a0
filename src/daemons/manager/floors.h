// Lets a namespace's floor exceed its host's fair share, at the cost of the other hosts' shared values alone.
#pragma once

#include "daemons/manager/pool_use.h"

namespace tenure::manager {

// Divides anew, floors first, the room that the caches with FloorTerms have in `figures`. No other worker's
// share changes, so floors yield to claims. No host is raised above its quota, or its count in `confined`.
void spare_floors(Division& division, std::span<const BlockCount> confined, std::span<Figures> figures);

}  // namespace tenure::manager
