#include "daemons/manager/room_planner.h"

#include <algorithm>
#include <numeric>

#include "control/pool/fair_level.h"

namespace tenure::manager {
namespace {

// This part of the pool is kept free beyond what was refused, so that the next claims need not be refused
// first.
constexpr BlockCount kSlackDivisor = 1000;
// A host gets room for this many times its gain in the last few rounds. So its room grows exponentially, even
// if it gets only a part of what is given up. A loss counts as well: it evicted, and others took the blocks.
constexpr BlockCount kRamp = 2;
// A host within this part of its share gets no room for growth. In a pool that stays full half the hosts are,
// and their ups and downs would keep several percent of it empty.
constexpr BlockCount kNearDivisor = 20;
// A manager may ask for more room than this part of the pool, but no claim is refused while more than this is
// free, unless the pool is small or a waiting claim needs more. Keeping more would not help, since workers
// that evict when they are refused free blocks at the same rate either way.
constexpr BlockCount kMostKeptDivisor = 140;
constexpr BlockCount kMostKeptAtLeast = 1024;
constexpr Duration kAnswerTime = 250ms;
constexpr Duration kMemory = 1s;
constexpr BlockCount kMostReach = BlockCount{kMaxHeads} * kMaxSlots;

BlockCount beyond(BlockCount count, BlockCount limit) { return count - std::min(count, limit); }
BlockCount apart(BlockCount a, BlockCount b) { return std::max(a, b) - std::min(a, b); }
BlockCount faded(BlockCount gain) { return gain * 3 / 4; }
BlockCount sum_of(const BySlot& counts) { return std::reduce(counts.begin(), counts.end()); }

// Room to be made. The largest claim must find its part of it on one device.
struct NeededRoom {
  BlockCount total = 0;
  BlockCount largest = 0;

  // Counts one host's refused claims, each up to `most`, and the room for it to keep growing.
  void add(const BySlot& wants, BlockCount most, BlockCount gain) {
    BlockCount sum = kRamp * gain;
    for (const BlockCount want : wants) {
      if (want > most) continue;
      sum += want;
      largest = std::max(largest, want);
    }
    total += std::min(sum, most);
  }
};

}  // namespace

class RoomPlanner::Round {
 public:
  Round(RoomPlanner& planner, const PoolUsage& usage, Instant now)
      : planner_(planner), devices_(usage.devices), now_(now), plans_(devices_.size()) {
    for (const DeviceUsage& device : devices_) {
      capacity_ += device.blocks;
      largest_device_ = std::max(largest_device_, device.blocks);
    }
    for (const HostUsage& host : usage.hosts) hosts_.push_back(measure(host));
    for (const Host& host : hosts_) any_live_want_ |= host.wants_live;
    std::ranges::stable_sort(hosts_, [](const Host& a, const Host& b) {
      return a.held * b.usage->weight > b.held * a.usage->weight;
    });
  }

  std::vector<DevicePlan> run() {
    const bool answered = review_open_asks();
    for (Host& host : hosts_) make_room_under_quota(host);
    make_room_for_live_claims();
    make_room_for_shares();
    BlockCount& reach = planner_.reach_;
    if (!short_) reach = (reach + 1) / 2;
    if (short_ && !answered) reach = std::min(2 * reach, kMostReach);

    planner_.hosts_.clear();
    for (const Host& host : hosts_) {
      planner_.hosts_[host.usage->head] = {host.held,
                                           host.held - host.cached,
                                           host.gain,
                                           host.live_gain,
                                           wants_more(host),
                                           host.wants_live,
                                           wants_more(host) ? now_ + kMemory : host.busy_until};
    }
    return std::move(plans_);
  }

 private:
  struct Host {
    const HostUsage* usage = nullptr;
    BlockCount held = 0;
    BlockCount cached = 0;
    BySlot by_slot{};
    BlockCount headroom = 0;  // under its quota
    BySlot live_wants{};
    BySlot cache_wants{};
    BlockCount gain = 0;
    BlockCount live_gain = 0;
    bool wants_live = false;
    bool wants_cached = false;
    Instant busy_until;
    BlockCount spare = 0;  // the most that it may still be asked for, in the step under way
  };

  // A host that was refused goes on wanting more for as long as it grows, though it is refused no longer.
  Host measure(const HostUsage& usage) const {
    Host host{&usage};
    for (size_t slot = 0; slot < kMaxSlots; ++slot) {
      for (const BySlot& owned : usage.owned) {
        host.held += owned[slot];
        host.by_slot[slot] += owned[slot];
        host.cached += usage.caches[slot] ? owned[slot] : 0;
      }
      if (usage.wants[slot] > largest_device_) continue;
      (usage.caches[slot] ? host.cache_wants : host.live_wants)[slot] = usage.wants[slot];
    }
    host.headroom = usage.quota ? beyond(*usage.quota, host.held) : capacity_;
    if (const auto known = planner_.hosts_.find(usage.head); known != planner_.hosts_.end()) {
      const HostMemory& before = known->second;
      if (before.wanted) host.gain = faded(before.gain) + apart(host.held, before.held);
      if (before.wanted_live)
        host.live_gain = faded(before.live_gain) + apart(host.held - host.cached, before.held_live);
      host.wants_cached = before.wanted && host.held > before.held;
      host.wants_live = before.wanted_live && host.held - host.cached > before.held_live;
      const bool still_busy = now_ < before.busy_until && host.held != before.held;
      host.busy_until = still_busy ? now_ + kMemory : before.busy_until;
    }
    host.wants_live |= sum_of(host.live_wants) > 0;
    host.wants_cached |= sum_of(host.cache_wants) > 0;
    if (!host.wants_live) host.live_gain = 0;
    return host;
  }

  bool wants_more(const Host& host) const { return any_live_want_ ? host.wants_live : host.wants_cached; }

  // Forgets the asks that are old or were answered, and returns whether any was answered.
  bool review_open_asks() {
    bool answered = false;
    std::map<Holder, OpenAsk> open;
    for (const Host& host : hosts_) {
      for (size_t device = 0; device < devices_.size(); ++device) {
        const Head head = host.usage->head;
        const auto end = planner_.open_asks_.lower_bound({device, head, kMaxSlots});
        for (auto ask = planner_.open_asks_.lower_bound({device, head, 0}); ask != end; ++ask) {
          const BlockCount given = beyond(ask->second.owned, host.by_slot[std::get<2>(ask->first)]);
          if (2 * given >= ask->second.amount) {
            answered = true;
          } else if (now_ < ask->second.when + kAskAgain) {
            open.insert(*ask);
          }
        }
      }
    }
    planner_.open_asks_ = std::move(open);
    return answered;
  }

  // Asks each of the host's workers that is or is not a cache for up to `each`, out of `wanted`. An ask that
  // is still open counts again, and is not repeated.
  void ask(Host& host, size_t device, bool caches, BlockCount each, BlockCount& wanted) {
    for (size_t slot = 0; slot < kMaxSlots; ++slot) {
      const BlockCount owned = host.usage->owned[device][slot];
      const BlockCount amount = std::min({owned, each, wanted, host.spare});
      if (amount == 0 || host.usage->caches[slot] != caches) continue;
      const Head head = host.usage->head;
      const auto [open, is_new] =
          planner_.open_asks_.try_emplace({device, head, slot}, now_, host.by_slot[slot], amount);
      if (is_new) plans_[device].asks[head][slot] = amount;
      const BlockCount counted = std::min(amount, open->second.amount);
      wanted -= counted;
      // A worker that does not answer must not use up what its host's other workers can be asked for.
      if (now_ < open->second.when + kAnswerTime) host.spare -= counted;
    }
  }

  void make_room_under_quota(Host& host) {
    if (!host.usage->quota) return;
    const BlockCount quota = *host.usage->quota;
    NeededRoom room;
    room.add(host.live_wants, beyond(quota, host.held - host.cached), host.live_gain);
    BlockCount wanted = host.spare = beyond(host.held + room.total, quota);
    for (size_t device = 0; device < devices_.size(); ++device) ask(host, device, true, wanted, wanted);
  }

  void make_room_for_live_claims() {
    NeededRoom room;
    for (Host& host : hosts_) {
      host.spare = host.cached;
      if (host.wants_live) room.add(host.live_wants, host.headroom, host.live_gain);
    }
    if (room.total == 0) return;
    room.total += capacity_ / kSlackDivisor;
    gather(spread(room, true), true);
  }

  void make_room_for_shares() {
    std::vector<control::Appetite> appetites;
    for (const Host& host : hosts_) {
      appetites.push_back({host.held + (wants_more(host) ? host.headroom : 0), host.usage->weight});
    }
    const BlockCount slack = capacity_ / kSlackDivisor;
    const std::optional<double> level = control::fair_level(capacity_ - slack, appetites);
    if (!level) return;

    NeededRoom room;
    BlockCount owed = 0;
    std::vector<Head> owed_to;
    NeededRoom for_waiters;
    for (Host& host : hosts_) {
      const BlockCount share = control::share_at(*level, host.usage->weight);
      const BlockCount due = std::min(beyond(share, host.held), host.headroom);
      host.spare = beyond(host.held, share);
      const BySlot& wants = any_live_want_ ? host.live_wants : host.cache_wants;
      // Room that was kept for a claim beyond the share would only stand in that claim's way.
      const bool too_large = sum_of(wants) > 0 && std::ranges::none_of(wants, [due](BlockCount want) {
                               return want > 0 && want <= due;
                             });
      if (due > 0 && !too_large && (wants_more(host) || now_ < host.busy_until)) {
        owed += due;
        owed_to.push_back(host.usage->head);
      }
      if (wants_more(host)) {
        if (host.usage->waits) for_waiters.add(wants, due, 0);
        const BlockCount gain = any_live_want_ ? host.live_gain : host.gain;
        room.add(wants, due, std::min(gain, beyond(due, share / kNearDivisor) / kRamp));
      }
      for (size_t device = 0; device < devices_.size(); ++device) {
        const BlockCount here = sum_of(host.usage->owned[device]);
        plans_[device].ceilings[host.usage->head] =
            host.spare > 0 ? here * share / host.held : here + share - host.held;
      }
    }
    room.total = std::min(room.total + slack, owed);
    const BlockCount most = std::max(capacity_ / kMostKeptDivisor, kMostKeptAtLeast);
    const BlockCount largest = std::max(std::min(room.largest, kMostKeptAtLeast), for_waiters.largest);
    const std::vector<BlockCount> kept = spread({std::min(room.total, most), largest}, false);
    for (size_t device = 0; device < devices_.size(); ++device) {
      // A worker that is asked on one device may release on another, and must not win that back.
      plans_[device].kept = std::max(kept[device], std::min(room.largest, most / devices_.size()));
      // Room that is kept for one host alone does not limit that host, unless others are being held back for
      // it.
      if (owed_to.size() == 1 && hosts_.front().spare == 0)
        plans_[device].ceilings[owed_to.front()] = capacity_;
    }
    gather(spread(room, false), false);
  }

  // How much of the room to make on each device: in proportion to what is free there, or could be asked for.
  std::vector<BlockCount> spread(NeededRoom room, bool caches_only) const {
    std::vector<BlockCount> within_reach;
    for (size_t device = 0; device < devices_.size(); ++device) {
      BlockCount& blocks = within_reach.emplace_back(devices_[device].free);
      for (const Host& host : hosts_) {
        BlockCount owned = 0;
        for (size_t slot = 0; slot < kMaxSlots; ++slot) {
          if (!caches_only || host.usage->caches[slot]) owned += host.usage->owned[device][slot];
        }
        blocks += std::min(owned, host.spare);
      }
    }
    const BlockCount all = std::max<BlockCount>(1, std::reduce(within_reach.begin(), within_reach.end()));
    const auto merit = [&](size_t device) {
      return std::pair(within_reach[device] >= room.largest, devices_[device].free);
    };
    std::vector<BlockCount> parts;
    size_t best = 0;
    for (size_t device = 0; device < devices_.size(); ++device) {
      parts.push_back((room.total * within_reach[device] + all - 1) / all);
      if (merit(device) > merit(best)) best = device;
    }
    parts[best] = std::max(parts[best], room.largest);
    return parts;
  }

  // Asks for what each device lacks of `room`: the hosts that hold most first, and their caches first.
  void gather(const std::vector<BlockCount>& room, bool caches_only) {
    for (size_t device = 0; device < devices_.size(); ++device) {
      const BlockCount missing = beyond(room[device], devices_[device].free);
      const BlockCount at_first = missing * planner_.reach_;
      BlockCount wanted = at_first;
      for (Host& host : hosts_) {
        ask(host, device, true, missing, wanted);
        if (!caches_only) ask(host, device, false, missing, wanted);
      }
      short_ |= wanted != at_first;
    }
  }

  RoomPlanner& planner_;
  const std::vector<DeviceUsage>& devices_;
  const Instant now_;
  std::vector<DevicePlan> plans_;
  std::vector<Host> hosts_;  // those that hold most for their weight first
  BlockCount capacity_ = 0;
  BlockCount largest_device_ = 0;
  bool any_live_want_ = false;
  bool short_ = false;  // some device lacks room that was asked for
};

std::vector<DevicePlan> RoomPlanner::plan(const PoolUsage& usage, Instant now) {
  if (now >= last_round_ + kMemory) *this = {};
  last_round_ = now;
  return Round(*this, usage, now).run();
}

}  // namespace tenure::manager
