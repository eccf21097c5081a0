#include "bench/fence_log.h"

namespace tenure::bench {
namespace {

// A fence that was already on its way may land after the fault has let go.
constexpr Duration kAftermath = 2s;

Duration time_down(std::span<const PastInjection> strikes, DeviceIndex device, Instant from, Instant until) {
  Duration down{};
  for (const PastInjection& strike : strikes) {
    if (strike.injection.target != Party::kDevice || strike.injection.index != raw(device)) continue;
    down += std::max<Duration>(0s, std::min(until, strike.until) - std::max(from, strike.from));
  }
  return down;
}

// The latest fault on the host that explains a fence. A device that is down puts the fence off. A ban and a
// reboot must each end in a fence of their own kind, however long that takes. A reboot also explains any
// fence of the incarnation that it killed.
const PastInjection* culprit(std::span<const PastInjection> strikes, DeviceIndex device, Head head,
                             FenceCause cause, Instant at, Instant fence_before, Instant live_at) {
  const PastInjection* found = nullptr;
  for (const PastInjection& strike : strikes) {
    const Injection& injection = strike.injection;
    if (!injection.is_on_host_or_agent() || injection.index != raw(head) || strike.from > at) continue;
    const bool rebooted = injection.action == Action::kKill && injection.target == Party::kHost;
    const bool owed = (injection.action == Action::kFence && cause == FenceCause::kBan) ||
                      (rebooted && (cause == FenceCause::kReattached || live_at <= strike.from));
    if (at <= strike.until ||
        at - strike.until - time_down(strikes, device, strike.until, at) <= kAftermath ||
        (owed && fence_before < strike.from)) {
      found = &strike;
    }
  }
  return found;
}

}  // namespace

// A record is not read in one piece, so a fence counts once both its words show, and is read again later.
void FenceLog::observe(DeviceIndex device, const control::Heads& heads, Instant asked, Instant answered) {
  Memory& memory = memories_[raw(device)].back();
  memory.our_lead = std::min(memory.our_lead, answered.time_since_epoch() - heads.now.time_since_epoch());
  for (size_t index = 0; index < heads.records.size(); ++index) {
    const HeadRecord& record = heads.records[index];
    const Incarnation through = record.tenancy.fenced_through();
    const auto head = static_cast<Head>(index);
    if (record.tenancy.is_live()) memory.live_at.try_emplace({head, record.tenancy.number()}, answered);
    if (through == Incarnation{0} || record.fenced_at == DeviceTime()) continue;
    std::vector<size_t>& places = memory.fences[head];
    if (places.empty() || (through > fences_[places.back()].incarnation &&
                           record.fenced_at > fences_[places.back()].record.fenced_at)) {
      places.push_back(fences_.size());
      const Instant at(record.fenced_at.time_since_epoch() + memory.our_lead);
      const Instant live_at = memory.live_at.try_emplace({head, through}, Instant::max()).first->second;
      fences_.push_back({device, head, through, record, at, memory.read_at, answered, live_at});
    }
    Fenced& last = fences_[places.back()];
    if (last.record.fenced_at != record.fenced_at) continue;
    last.record.lost = record.lost;  // the cause may already be the next fence's
    if (record.stale != 0 || (record.lost != 0 && record.cleared_at < record.fenced_at)) continue;
    for (auto place = places.rbegin(); place != places.rend() && !fences_[*place].swept_at; ++place) {
      Fenced& fence = fences_[*place];
      fence.swept_at = fence.at + std::max<Duration>(record.cleared_at - fence.record.fenced_at, 0s);
    }
  }
  memory.read_at = asked;
}

void FenceLog::wipe(DeviceIndex device, Instant time) {
  memories_[raw(device)].back().wiped_at = time;
  memories_[raw(device)].emplace_back();
  for (Fenced& fence : fences_) {
    if (fence.device == device && !fence.swept_at) fence.swept_at = time;
  }
}

void FenceLog::mark(const HolderLedger& ledger) const {
  for (Life& life : ledger.lives()) {
    if (life.named && life.fenced_at.load() == Instant()) mark(life);
  }
}

// A device reads its clock before it fences, and may lose its core in between. So a fence is sure to stand
// only once a reading shows it. One that no reading showed came at some time after the last reading without
// it.
void FenceLog::mark(Life& life) const {
  const auto end = [&life](Instant earliest, Instant latest, Instant vacated) {
    if (life.lapsed_at.load() == Instant() || earliest < life.lapsed_at.load()) life.lapsed_at = earliest;
    if (life.vacated_at.load() == Instant()) life.vacated_at = vacated;
    life.fenced_at = latest;
  };
  const Memory& memory = memories_[raw(life.name.device)].at(life.name.wipes);
  if (const auto places = memory.fences.find(life.name.head); places != memory.fences.end()) {
    const auto place = std::ranges::lower_bound(places->second, life.name.incarnation, {},
                                                [&](size_t at) { return fences_[at].incarnation; });
    if (place != places->second.end()) {
      const Fenced& fence = fences_[*place];
      return end(fence.incarnation == life.name.incarnation ? fence.at : fence.unfenced_at, fence.shown_at,
                 fence.at + 1s);
    }
  }
  if (memory.wiped_at) end(memory.read_at, *memory.wiped_at, *memory.wiped_at);
}

bool FenceLog::all_swept() const {
  return std::ranges::all_of(fences_, [](const Fenced& fence) { return fence.swept_at.has_value(); });
}

// The n-th fence that one fault brought on each device makes one entry, with the slowest device's times.
std::vector<HostFence> FenceLog::judge(std::span<const PastInjection> strikes) const {
  std::vector<HostFence> entries;
  std::map<std::pair<DeviceIndex, Head>, Instant> latest;
  std::map<std::tuple<Head, const PastInjection*, DeviceIndex>, unsigned> seen;
  std::map<std::tuple<Head, const PastInjection*, unsigned>, size_t> places;
  for (const Fenced& fence : fences_) {
    const auto cause = static_cast<FenceCause>(fence.record.cause);
    const Instant before = std::exchange(latest[{fence.device, fence.head}], fence.at);
    const PastInjection* strike =
        culprit(strikes, fence.device, fence.head, cause, fence.at, before, fence.live_at);
    const unsigned ordinal = seen[{fence.head, strike, fence.device}]++;
    const auto [place, is_new] = places.try_emplace({fence.head, strike, ordinal}, entries.size());
    if (is_new) {
      entries.push_back(
          {.head = fence.head, .cause = cause, .healthy = strike == nullptr, .fence_to_free = 0s});
    }
    HostFence& entry = entries[place->second];
    entry.blocks += fence.record.lost;
    if (strike != nullptr) {
      entry.fault_to_fence = std::max(entry.fault_to_fence.value_or(0s), fence.at - strike->from);
    }
    if (fence.swept_at && entry.fence_to_free) {
      const Duration taken = *fence.swept_at - fence.at;
      entry.fence_to_free = std::max(*entry.fence_to_free, taken);
      entry.overdue |= taken - time_down(strikes, fence.device, fence.at, *fence.swept_at) > kReclaimLimit;
    } else {
      entry.fence_to_free.reset();
      entry.overdue = true;
    }
  }
  return entries;
}

}  // namespace tenure::bench
