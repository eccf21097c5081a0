#include "core/protocol/home_devices.h"

#include <algorithm>
#include <random>

namespace tenure {

// The devices form a ring, which is cut into arcs from the head's own place on. It has one home in each arc.
// Each lap of heads has a ring in another order, so that no pattern of devices has all the homes of many.
std::vector<size_t> home_devices(Head head, uint32_t hosts, std::bitset<kMaxDevices> serving) {
  std::vector<size_t> ring;
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (serving[device]) ring.push_back(device);
  }
  const size_t size = ring.size();
  if (size == 0) return {};
  const size_t arcs = std::min(size, std::max(kHomeDevices, (size - 1) / std::max(hosts, 1U) + 1));
  const size_t lap = raw(head) / size;
  const size_t first_home = ring[raw(head) % size];
  // The first homes of a lap that is not whole stay side by side, so that it loads the devices evenly.
  const size_t heads = hosts > lap * size ? hosts - lap * size : size;
  std::mt19937 hash(lap);  // unlike std::shuffle, it is the same in every build
  for (size_t place = 0; place < size && arcs < size; ++place) {
    const size_t first = place < heads ? 0 : heads;
    std::swap(ring[place], ring[first + hash() % (place - first + 1)]);
  }
  const size_t own = std::ranges::find(ring, first_home) - ring.begin();
  std::vector<size_t> homes;
  for (size_t arc = 0; arc < arcs; ++arc) {
    const size_t first = arc * size / arcs;
    const size_t length = arc == 0 || hosts < size ? 1 : (arc + 1) * size / arcs - first;
    homes.push_back(ring[(own + first + hash() % length) % size]);
  }
  return homes;
}

}  // namespace tenure
