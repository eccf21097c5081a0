// The few devices that a host keeps to. Its workers go beyond them only for room or in an outage, and its
// agent always beats on them. Nothing is unsafe if two parties disagree about them.
#pragma once

#include <bitset>
#include <vector>

#include "core/base/units.h"

namespace tenure {

inline constexpr size_t kHomeDevices = 4;  // or more, if the hosts are too few to use every device

// Of the `serving` devices. Consecutive heads load them evenly. The first is by the head's number, and the
// others by a hash.
std::vector<size_t> home_devices(Head head, uint32_t hosts, std::bitset<kMaxDevices> serving);

}  // namespace tenure
