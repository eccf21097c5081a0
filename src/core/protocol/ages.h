// How the members of the shared cache come to give up their values coldest first, across the pool. Each
// keeper stores a report on the first device that answers, and loads the others'. Hosts have no common clock,
// so they compare ages. Nothing here binds anybody.
#pragma once

#include "core/base/units.h"

namespace tenure {

struct AgeReport {
  DeviceTime until{};  // when it lapses
  Duration age{};      // since the last use of its coldest shared value
  uint32_t held = 0;   // the blocks that its shared values would fill
  float pace = 0;      // blocks a second that it stores, while it evicts because the pool is full
  uint64_t zero = 0;
};
static_assert(sizeof(AgeReport) == 32);

}  // namespace tenure
