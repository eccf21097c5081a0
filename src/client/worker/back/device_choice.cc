#include "client/worker/back/device_choice.h"

namespace tenure::worker {
std::optional<size_t> DeviceChoice::choose(const Need& need, DeviceSet tried, bool desperate) {
  const size_t devices = router_.devices();
  std::optional<size_t> best;
  int best_rank = 0;
  for (size_t step = 0; step < devices; ++step) {
    // Each worker walks the others from a place of its own, so that one device's workers spread over them
    // all.
    const size_t skip = step == 0 ? 0 : 1 + (raw(router_.grant().head) / devices + step) % (devices - 1);
    const size_t device = (current(need.contiguous) + skip) % devices;
    if (tried[device] || !(desperate ? router_.is_live(device) : router_.answers(device))) continue;
    const int rank = !router_.is_prompt(device)            ? 1
                     : free_on(device) < need.blocks       ? 2
                     : placement(device).has_at_hand(need) ? 4
                                                           : 3;
    if (rank > best_rank) std::tie(best, best_rank) = std::pair(device, rank);
  }
  return best;
}

bool DeviceChoice::is_spread(const Need& need) const {
  BlockCount sum = 0;
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (free_on(device) >= need.blocks) return false;
    sum += free_on(device);
  }
  return sum >= need.blocks;
}

}  // namespace tenure::worker
