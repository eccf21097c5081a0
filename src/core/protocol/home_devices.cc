#include "core/protocol/home_devices.h"

#include <algorithm>

namespace tenure {

// The devices form a ring, which is cut into arcs from the head's own place on. It has one home in each arc.
// Each further lap of heads picks others, so that a device's hosts do not all share their other homes too.
std::vector<size_t> home_devices(Head head, uint32_t hosts, std::bitset<kMaxDevices> serving) {
  std::vector<size_t> ring;
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (serving[device]) ring.push_back(device);
  }
  const size_t size = ring.size();
  if (size == 0) return {};
  const size_t arcs = std::min(size, std::max(kHomeDevices, (size - 1) / std::max(hosts, 1U) + 1));
  const size_t lap = raw(head) / size;
  std::vector<size_t> homes;
  for (size_t arc = 0; arc < arcs; ++arc) {
    const size_t first = arc * size / arcs;
    const size_t length = (arc + 1) * size / arcs - first;
    homes.push_back(ring[(raw(head) + first + lap * arc % length) % size]);
  }
  return homes;
}

}  // namespace tenure
