#include "worker/device_choice.h"

namespace tenure::worker {
namespace {

// A worker looks at one other device this often while it claims, if its own is short of room or not its
// usual.
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kScarceProbeInterval = 5ms;
constexpr double kCrampedShare = 0.12;
// Room is compared by ratio, since a lead of one point is nothing at half full and everything at 99%.
constexpr double kWorthMoving = 1.5;

}  // namespace

size_t DeviceChoice::usual() const {
  return (raw(router_.grant().head) + raw(router_.grant().slot)) % router_.devices();
}

std::optional<size_t> DeviceChoice::choose(const Need& need, DeviceSet tried, bool desperate) {
  const size_t devices = router_.devices();
  if (devices == 0) return std::nullopt;
  if (devices > 1 && need.since >= next_probe_) seek_room(need.since);
  const size_t first = current(need).value_or(usual());
  std::optional<size_t> best;
  int best_rank = 0;
  for (size_t step = 0; step < devices; ++step) {
    // Each worker walks the others from a place of its own, so that one device's workers spread over them
    // all.
    const size_t skip = step == 0 ? 0 : 1 + (raw(router_.grant().head) / devices + step) % (devices - 1);
    const size_t device = (first + skip) % devices;
    if (tried[device] || !(desperate ? router_.is_live(device) : router_.answers(device))) continue;
    Placement& there = placement(device);
    if (there.has_at_hand(need)) return device;
    const int rank = there.has_evicted(need)                                  ? 3
                     : !there.space().crowded(need.blocks, step == 0 ? 1 : 2) ? 2
                                                                              : 1;
    if (rank > best_rank) std::tie(best, best_rank) = std::pair(device, rank);
  }
  return best;
}

void DeviceChoice::look_ahead(size_t device, Instant now) {
  if (device == current_[0].value_or(usual()) || device == current_[1].value_or(usual()))
    placement(device).look_ahead(now);
}

void DeviceChoice::note_refusal() {
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (router_.is_live(device)) placement(device).note_refusal();
  }
}

void DeviceChoice::prefer_roomiest(const Need& need) {
  const auto room = [this](size_t device) {
    return router_.answers(device) ? placement(device).space().unmarked() : 0;
  };
  size_t best = 0;
  for (size_t device = 0; device < router_.devices(); ++device)
    best = room(device) > room(best) ? device : best;
  prefer(need, best);
}

// Goes back to the usual device when that has room, which evens the load, or else on to a roomier one.
void DeviceChoice::seek_room(Instant now) {
  const auto room = [this](size_t device) {
    if (!router_.answers(device)) return 0.0;
    return static_cast<double>(placement(device).space().free()) /
           static_cast<double>(router_.grant().devices[device].blocks);
  };
  const size_t here = current_[0].value_or(usual());
  const bool cramped = room(here) < kCrampedShare;
  const bool better = probed_ == usual() ? room(probed_) > std::min(room(here), kCrampedShare * kWorthMoving)
                                         : cramped && room(probed_) > room(here) * kWorthMoving;
  if (better && placement(probed_).space().looked_at() != Instant::min() &&
      !placement(probed_).space().scarce(0, 2)) {
    if (probed_ != here && router_.is_live(here)) placement(probed_).take_over(placement(here), now);
    current_.fill(probed_);
  }
  probed_ = cramped ? (probed_ + 1) % router_.devices() : usual();
  if (probed_ != here) probe(DeviceSet().set(probed_));
  next_probe_ = now + std::clamp(std::chrono::duration_cast<Duration>(room(here) * 1s), kScarceProbeInterval,
                                 kProbeInterval);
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
    found[device] = space.scarce(need.blocks, 2) && space.looked_at() > need.since - Mark::kLongest;
  }
  return found;
}

bool DeviceChoice::is_spread(const Need& need) const {
  BlockCount sum = 0;
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (!router_.answers(device)) continue;
    if (placement(device).space().free() >= need.blocks) return false;
    sum += placement(device).space().free();
  }
  return sum >= need.blocks;
}

}  // namespace tenure::worker
