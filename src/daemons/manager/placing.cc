#include "daemons/manager/placing.h"

#include <algorithm>
#include <set>

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;

// Each look moves this part of what a placed claim lacks, and a little of the claim so that it ends. The
// figures lag, so the whole would overshoot.
constexpr double kMove = 0.5;
constexpr double kMoveAtLeast = 1.0 / 16;

// A run's device keeps its room, so nobody need leave any. A worker that gives back pays for its waiting
// claim only once it hears that the claim is not hopeless.
void tell_waiters(const HostUse& host, Figures& figures) {
  for (const auto& [slot, recorded, record, draining] : host.workers) {
    const bool may_pay = makes_room_in_share(record.flags, record.claim, Figures::kNoShare);
    if (!recorded || !(record.lacks_a_run() || may_pay)) continue;
    figures.placed |= 1U << raw(slot);
    if (record.lacks_a_run() && figures.leave == 0) figures.place = record.device;
  }
}

}  // namespace

void Placing::choose() {
  placed_ = place_largest_claim();
  divide_again_();
  for_a_host_ = leave_ == 0 && place_for_confined_host();
  divide_again_();
}

void Placing::tell(size_t host, Figures& figures) const {
  figures.leave = leave_;
  figures.place = place_;
  figures.move = move_;
  figures.placed = host == placed_.first ? placed_.second : 0;
  tell_waiters(division_.pool.hosts[host], figures);
  const bool is_modest = division_.is_modest(host);
  if (is_modest && !insists_) {
    yielding_host_ == host ? void(figures.flags |= Figures::kOnlyCachesLeave) : void(figures.leave = 0);
  }
  // A host that is asked to move blocks may never claim them again, so for a rich one only busy peers are.
  if (for_rich_ && (is_modest || division_.hosts[host].pressing == 0)) figures.move = 0;
  if (for_a_host_) limit_move(host, figures);
}

// Counting from the device that the worker names makes every manager agree.
std::optional<size_t> Placing::device_for(size_t host, const WorkerRecord& record) const {
  const bool only_there = record.has(kInPlace) && record.has(kForQuota);
  for (size_t step = 0; step < (only_there ? 1 : division_.pool.devices.size()); ++step) {
    const size_t device = (raw(record.device) + step) % division_.pool.devices.size();
    const DeviceUse& use = division_.pool.devices[device];
    // Blocks that were freed after `yielding` was counted are in both.
    const BlockCount most = std::min(use.free + use.yielding, beyond(use.capacity, use.firm));
    if (use.counted && use.answers && !division_.pool.hosts[host].lacks[device] && most >= record.claim)
      return device;
  }
  return std::nullopt;
}

// Returns its host, and the bit of its slot.
std::pair<size_t, uint32_t> Placing::place_largest_claim() {
  std::pair<size_t, uint32_t> placed;
  for (size_t host = 0; host < division_.pool.hosts.size(); ++host) {
    BlockCount most_free = 0;
    for (size_t device = 0; device < division_.pool.devices.size(); ++device) {
      if (!division_.pool.hosts[host].lacks[device])
        most_free = std::max<BlockCount>(most_free, division_.free_on[device]);
    }
    for (auto& [slot, recorded, record, draining] : division_.pool.hosts[host].workers) {
      if ((!recorded && slot != kSlotOfAdds) || record.claim == 0 || record.has(kForQuota | kInPlace))
        continue;
      const size_t device = device_for(host, record).value();
      const bool spread = most_free < record.claim && record.claim <= division_.free;
      const BlockCount useless = division_.crumbs_for(record.claim);
      if (claim_recurs(record) && useless > kMostGathered * record.claim) {
        record.want += useless;
      } else if (record.claim <= kLargestUnplaced) {
        // Nothing gathers crumbs for it, so they must not use up its want.
        record.want = std::max(useless, record.want + beyond(useless, record.claim));
      }
      if (record.claim <= kLargestUnplaced) continue;
      if (!record.has(kWaits | kAgain)) continue;  // it may never come again
      const bool passes_a_cache = !record.has(kCache) && (division_.hosts[host].flags & kCache) != 0;
      // Among equals, the host that holds least goes first, and its cache last.
      if (std::tuple(record.claim, division_.hosts[placed.first].held, passes_a_cache) <=
          std::tuple(leave_, division_.hosts[host].held, yielding_host_.has_value()))
        continue;
      yielding_host_ = passes_a_cache ? std::optional(host) : std::nullopt;
      const auto lack = static_cast<double>(beyond(record.claim, division_.free_on[device]));
      const auto yielding = static_cast<double>(division_.pool.devices[device].yielding);
      placed = {host, recorded ? 1U << raw(slot) : 0};
      leave_ = record.claim;
      insists_ = record.has(kSteady);
      place_ = static_cast<DeviceIndex>(device);
      for_rich_ = division_.hosts[host].held + record.claim > division_.even_share(host);
      move_ = spread ? static_cast<float>((kMove * lack + kMoveAtLeast * record.claim) / yielding) : 0;
    }
  }
  return placed;
}

// How many of its blocks there it would soon have again elsewhere. It must be claiming, on any device.
// The parts of a quota must follow them, so those go a little at a time.
BlockCount Placing::movable(size_t index, size_t from) const {
  const HostUse& host = division_.pool.hosts[index];
  if (host.lacks.any() || division_.hosts[index].pressing == 0) return 0;
  if (!host.quota) return host.held_on[from];
  BlockCount left = beyond(division_.hosts[index].held, *host.quota - *host.quota / kGentleDivisor);
  for (size_t device = 0; device < division_.pool.devices.size(); ++device) {
    if (device != from && division_.pool.devices[device].capacity > 0) {
      left += beyond(*host.quota * division_.pool.devices[device].capacity / division_.capacity,
                     host.held_on[device]);
    }
  }
  return std::min(left, host.held_on[from]);
}

// How many of its blocks there it could pay its debt with.
BlockCount Placing::payable(size_t index, size_t from) const {
  const Tally& sum = division_.hosts[index];
  const BlockCount gently = sum.in_default > 0 && !division_.is_modest(index) ? sum.firm / kGentleDivisor : 0;
  return std::min(beyond(sum.held, division_.shares[index]) + gently,
                  division_.pool.hosts[index].held_on[from]);
}

// One that cannot move only pays its debt there.
void Placing::limit_move(size_t host, Figures& figures) const {
  const size_t place = raw(figures.place);
  const BlockCount most = movable(host, place);
  const BlockCount there = division_.pool.hosts[host].held_on[place];
  // A worker frees twice the part, and may do so again before that shows.
  if (most < there || most == 0)
    figures.move = std::min(figures.move, static_cast<float>(most) / static_cast<float>(4 * there + 1));
  if (most == 0 && payable(host, place) == 0) figures.leave = 0;
}

BlockCount Placing::capacity_without(std::bitset<kMaxDevices> lacks) const {
  BlockCount capacity = 0;
  for (size_t device = 0; device < division_.pool.devices.size(); ++device)
    capacity += lacks[device] ? 0 : division_.pool.devices[device].capacity;
  return capacity;
}

BlockCount Placing::free_out_of_reach(const HostUse& host) const {
  BlockCount free = 0;
  for (size_t device = 0; device < division_.pool.devices.size(); ++device)
    free += host.lacks[device] ? division_.free_on[device] : 0;
  return free;
}

// What is free on the devices that a host lacks is no room for it. But it may be about to join an added
// one.
void Placing::look_past_lacked_devices() {
  const bool is_short = division_.free * kShortDivisor < division_.reachable;
  for (HostUse& host : division_.pool.hosts) {
    const auto is_hungry = [&](const WorkerRecord& record) {
      return record.has(is_short ? kPressed : kSteady) && (record.want > 1 || record.claim > 0);
    };
    const auto hungry = std::ranges::find_if(host.workers, is_hungry, &WorkerUse::record);
    if (hungry == host.workers.end()) continue;
    BlockCount others = 0;  // what they could give it
    for (size_t device = 0; device < division_.pool.devices.size(); ++device) {
      const DeviceUse& use = division_.pool.devices[device];
      if (!host.lacks[device])
        others += std::min(use.yielding, beyond(use.capacity, use.free + host.held_on[device]));
    }
    hungry->record.want += std::min(free_out_of_reach(host), beyond(others, hungry->record.want));
  }
  divide_again_();
}

// A host that is not attached to every device can have its share only if others leave those that it has.
bool Placing::place_for_confined_host() {
  if (std::ranges::all_of(division_.pool.hosts, [](const HostUse& host) { return host.lacks.none(); }))
    return false;
  look_past_lacked_devices();
  std::array<BlockCount, kMaxDevices> paying{};
  std::array<BlockCount, kMaxDevices> moving{};
  for (size_t index = 0; index < division_.pool.hosts.size(); ++index) {
    for (size_t device = 0; device < division_.pool.devices.size(); ++device) {
      const BlockCount blocks = movable(index, device);
      moving[device] = std::min(moving[device] + blocks, division_.pool.devices[device].yielding);
      if (blocks == 0) paying[device] += payable(index, device);
    }
  }
  for (size_t index = 0; index < division_.pool.hosts.size(); ++index) {
    const Tally& sum = division_.hosts[index];
    if (division_.pool.hosts[index].lacks.none() || sum.pressing == 0) continue;
    BlockCount most = 0;
    size_t place = 0;
    for (size_t device = 0; device < division_.pool.devices.size(); ++device) {
      const BlockCount leaving = paying[device] + (sum.steady > 0 ? moving[device] : 0);
      if (!division_.pool.hosts[index].lacks[device] && division_.pool.devices[device].answers &&
          leaving > most)
        std::tie(most, place) = std::pair(leaving, device);
    }
    const BlockCount elsewhere = free_out_of_reach(division_.pool.hosts[index]);
    const BlockCount due =
        beyond(std::min({sum.demand, division_.shares[index], division_.even_share(index)}), sum.held);
    const BlockCount lack =
        std::min({beyond(due, division_.free - elsewhere), elsewhere + paying[place], most});
    if (lack <= leave_) continue;
    insists_ = sum.steady > 0;
    const BlockCount to_move = insists_ ? std::min(lack, elsewhere) : 0;
    place_ = static_cast<DeviceIndex>(place);
    leave_ = lack;
    move_ = static_cast<float>(kMove * static_cast<double>(to_move) / static_cast<double>(most));
  }
  return leave_ > 0;
}

// A host's devices are shared by all who have no others. Returns their ceilings, and lowers the appetites
// to them.
std::vector<BlockCount> Placing::confine(std::vector<control::Appetite>& appetites) const {
  // A set comes before its subsets, so what the most confined cannot use goes to the rest.
  std::set<uint64_t, std::greater<>> sets;
  for (const HostUse& host : division_.pool.hosts) {
    if (host.lacks.any()) sets.insert(host.lacks.to_ulong());
  }
  std::vector<BlockCount> ceilings(appetites.size(), Figures::kNoShare);
  for (const std::bitset<kMaxDevices> lacks : sets) {
    std::vector<size_t> hosts;
    for (size_t host = 0; host < appetites.size(); ++host) {
      if ((division_.pool.hosts[host].lacks & lacks) == lacks) hosts.push_back(host);
    }
    std::vector<control::Appetite> theirs;
    for (const size_t host : hosts) theirs.push_back(appetites[host]);
    const std::optional<double> level = control::fair_level(capacity_without(lacks), theirs);
    // For a moment after a device is added, every host lacks it.
    if (!level || hosts.size() == 1 ||
        std::ranges::none_of(hosts, [this](size_t host) { return division_.hosts[host].steady > 0; }))
      continue;
    for (const size_t host : hosts) {
      ceilings[host] = std::min(ceilings[host], control::share_at(*level, appetites[host].weight));
      appetites[host].most = std::min(appetites[host].most, ceilings[host]);
    }
  }
  return ceilings;
}

}  // namespace tenure::manager
