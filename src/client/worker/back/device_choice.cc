#include "client/worker/back/device_choice.h"

namespace tenure::worker {
namespace {

constexpr size_t kOwnDevices = 2;
constexpr Duration kNewsLasts = 1s;  // that a device has no room
constexpr Duration kUnbackedLasts = 10s;

}  // namespace

std::optional<size_t> DeviceChoice::choose(const Need& need, DeviceSet tried, const Outlook& outlook) {
  const DeviceSet answering = router_.answering();
  const DeviceSet open = answering & ~tried;
  if (open.none()) return std::nullopt;
  if (router_.devices() == 1) return 0;
  const DeviceSet prompt = open & router_.prompt();

  // Near its share, the blocks that it has just freed are the ones that nobody else is after.
  for (const size_t device : members(outlook.contested && !outlook.in_turn ? prompt : DeviceSet())) {
    if (search(device).has_at_hand(need) && has_room(device, need, outlook)) return device;
  }
  const bool skips_one = outlook.in_turn && tried.none() && std::exchange(second_, !second_);
  std::optional<size_t> found;
  for (size_t step = 0; step < router_.devices(); ++step) {
    const size_t device = nth(step);
    if (!prompt[device] || !has_room(device, need, outlook)) continue;
    if (std::exchange(found, device) || !skips_one) break;
  }
  if (found) return found;

  // What it knows may be old, so it asks its own devices, and the one where room is being made for the claim.
  DeviceSet worth;
  for (size_t step = 0; step < router_.devices() && worth.count() < kOwnDevices; ++step) {
    worth[nth(step)] = answering[nth(step)];
  }
  if (outlook.figures != nullptr && outlook.figures->leave > 0) worth.set(raw(outlook.figures->place));
  for (const size_t device : members(open & ~prompt))
    worth[device] = worth[device] || has_room(device, need, outlook);
  if ((worth & prompt).none() && may_ask_all(need, open, outlook)) worth.set();
  for (const DeviceSet devices : {worth & prompt, worth & open}) {
    for (size_t step = 0; step < router_.devices(); ++step) {
      if (devices[nth(step)]) return nth(step);
    }
  }
  return std::nullopt;
}

// Each head walks the others from a place of its own, so that one device's workers spread over them all.
size_t DeviceChoice::nth(size_t step) const {
  const size_t devices = router_.devices();
  const size_t skip = step == 0 ? 0 : 1 + (raw(router_.grant().head) / devices + step) % (devices - 1);
  return (usual() + skip) % devices;
}

bool DeviceChoice::has_room(size_t device, const Need& need, const Outlook& outlook) const {
  const auto& [blocks, of_runs, until] = refusals_[device];
  if (need.since < until && need.blocks >= blocks && (need.contiguous || !of_runs)) return false;
  if (is_unbacked(device)) return false;
  Search& there = search(device);
  const Figures* figures = outlook.figures;
  if (figures != nullptr && figures->cause == Figures::Cause::kMemory && figures->free[device] < need.blocks)
    return false;
  if (there.has_at_hand(need)) return true;
  if (figures != nullptr && there.looked_at() < outlook.figures_at)
    return figures->free[device] >= need.blocks;
  if (there.free() >= need.blocks) return true;
  if (there.looked_at() + kNewsLasts < need.since) there.probe();
  return false;
}

// They are all asked at once, so that the order finds each one's answer waiting.
bool DeviceChoice::may_ask_all(const Need& need, DeviceSet devices, const Outlook& outlook) {
  if (need.since == asked_all_for_) return true;
  if (outlook.contested && need.since < asked_all_for_ + kNewsLasts) return false;
  asked_all_for_ = need.since;
  for (const size_t device : members(devices)) {
    if (search(device).looked_at() < need.since) search(device).probe();
  }
  return true;
}

void DeviceChoice::refused_by(size_t device, const Need& need, Failure failure) {
  if (failure == Failure::kFull) return;
  refusals_[device] = {need.blocks, failure == Failure::kFragmented, need.since + kNewsLasts};
}

bool DeviceChoice::is_unbacked(size_t device) const {
  const Instant failed = router_.tenancy(device)->session.out_of_memory_at();
  return failed != Instant::min() && router_.runtime().now() < failed + kUnbackedLasts;
}

bool DeviceChoice::is_spread(const Need& need) const {
  BlockCount sum = 0;
  for (const size_t device : members(router_.answering())) {
    if (search(device).free() >= need.blocks) return false;
    sum += search(device).free();
  }
  return sum >= need.blocks;
}

}  // namespace tenure::worker
