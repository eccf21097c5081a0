#include "client/worker/back/device_choice.h"

namespace tenure::worker {
namespace {

// With less than this share of its device free, a worker moves to one that has 1.5 times the room. Room is
// compared by ratio, since one point more matters little in a half-full device but doubles the room in one
// that is 99% full.
constexpr double kCrampedShare = 0.1;
// Long enough for a worker in a full pool to have looked at 16 devices in turn.
constexpr Duration kRecent = 100ms;

}  // namespace

std::optional<size_t> DeviceChoice::choose(const Need& need, DeviceSet tried, bool desperate) {
  const size_t devices = router_.devices();
  if (devices > 1 && need.since >= next_probe_) seek_room(need.since);
  std::optional<size_t> best;
  BlockCount best_rank = 0;
  for (size_t step = 0; step < devices; ++step) {
    // Each worker walks the others from a place of its own, so that one device's workers spread over them
    // all.
    const size_t skip = step == 0 ? 0 : 1 + (raw(router_.grant().head) / devices + step) % (devices - 1);
    const size_t device = (current(need.contiguous) + skip) % devices;
    if (tried[device] || !(desperate ? router_.is_live(device) : router_.answers(device))) continue;
    if (!router_.is_prompt(device)) {  // it comes after every device that is on time
      best = best.value_or(device);
      continue;
    }
    Placement& there = placement(device);
    if (there.has_at_hand(need)) return device;
    const BlockCount lead = step == 0 ? 0 : there.space().most_last_blocks();
    BlockCount rank = there.has_evicted(need) ? 3 : there.space().crowded(need.blocks + lead) ? 1 : 2;
    if (need.blocks > kLargestSmall) rank = 1 + there.space().unmarked();
    if (rank > best_rank) std::tie(best, best_rank) = std::pair(device, rank);
  }
  return best;
}

// Looks at one device at a time, the more often the less room there is, and acts on what the last look
// showed. It goes back to the usual device when that has room, which evens the load.
void DeviceChoice::seek_room(Instant now) {
  const auto room = [this](size_t device) {
    return static_cast<double>(free_on(device)) / static_cast<double>(router_.grant().devices[device].blocks);
  };
  const size_t here = current(false);
  const size_t there = probed_.value_or(here);
  const bool cramped = room(here) < kCrampedShare;
  const bool better = there == usual() ? room(there) > std::min(room(here), 1.5 * kCrampedShare)
                                       : cramped && room(there) > 1.5 * room(here);
  if (better && there != here && placement(there).space().spare() > 0) {
    if (router_.is_live(here)) placement(there).take_over(placement(here), now);
    moved_to_.fill(there);
  }
  probed_ = cramped ? (there + 1) % router_.devices() : usual();
  probe(DeviceSet().set(*probed_).reset(here));
  next_probe_ = now + std::chrono::duration_cast<Duration>(std::clamp(room(here), 0.005, kCrampedShare) * 1s);
}

void DeviceChoice::probe(DeviceSet devices) {
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (devices[device] && router_.is_live(device)) placement(device).probe();
  }
}

DeviceSet DeviceChoice::known_scarce(const Need& need) const {
  DeviceSet found;
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (!router_.is_live(device)) continue;
    const FreeSpace& space = placement(device).space();
    found[device] = space.lean(need.blocks) && !placement(device).has_evicted(need) &&
                    space.looked_at() > need.since - kRecent;
  }
  return found;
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
