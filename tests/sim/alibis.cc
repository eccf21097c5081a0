#include "alibis.h"

#include "describe.h"

namespace tenure::sim {
namespace {

// Half of the silence timeout: a host that was held up for less had time to beat.
constexpr Duration kExcuse = 1500ms;

}  // namespace

void Alibis::impair(Head head, std::optional<DeviceIndex> device, Time end) {
  if (!strict_) impairments_.push_back({head, device, scheduler_.now(), end});
}

void Alibis::booted(Head head) {
  ++warrants_[{head, FenceCause::kReattached}].count;
  last_boots_[head] = scheduler_.now();
}

void Alibis::note(std::vector<Ban>& bans, bool banned) {
  const bool was_banned = !bans.empty() && bans.back().end == Time::max();
  if (banned && !was_banned) bans.push_back({scheduler_.now()});
  if (!banned && was_banned) bans.back().end = scheduler_.now();
}

void Alibis::ordered(Head head, FenceCause cause, Time until, unsigned orders) {
  Warrant& warrant = warrants_[{head, cause}];
  warrant = {warrant.count + orders, until};
}

void Alibis::doubled(Head head, bool is_clone) {
  doubled_[head] = is_clone;
  if (is_clone) booted(head);
}

bool Alibis::is_cloned(Head head) const { return doubled_.contains(head) && doubled_.at(head); }

void Alibis::seated(const Identity& worker, Pid pid) {
  if (is_cloned(worker.head) || rolled_back_.contains(worker.device))
    return;  // the device must then keep them apart
  if (seats_.try_emplace(seat_of(worker), pid).first->second == pid) return;
  scheduler_.fail("promise 1: two workers were given {}", describe(worker));
}

void Alibis::judge_fence(const Identity& agent, FenceCause cause, Time attached, Time last_beat,
                         Time revoked) {
  if (cause == FenceCause::kCopied) {
    // Finding the twin costs a fence, and each start of either agent may cost one. But they must not unseat
    // each other for ever.
    if (doubled_.contains(agent.head) &&
        ++used_[{agent.device, agent.head, cause}] <= 1 + starts_[agent.head])
      return;
    return scheduler_.fail("promise 10: {} was taken for a twin{}", describe(agent),
                           doubled_.contains(agent.head) ? " too often" : "");
  }
  if (cause != FenceCause::kSilence) {
    const Warrant& warrant = warrants_[{agent.head, cause}];
    if (attached < warrant.until || ++used_[{agent.device, agent.head, cause}] <= warrant.count) return;
    return scheduler_.fail("promise 10: {} was fenced ({}) more often than it was booted or ordered to be",
                           describe(agent), name_of(cause));
  }
  const auto since_last_beat = [&](Time begin, Time end) {
    return std::max<Duration>(0s, std::min(end, scheduler_.now()) - std::max(begin, last_beat));
  };
  Duration impaired = since_last_beat(revoked, Time::max());
  for (const Impairment& each : impairments_) {
    if (each.head != agent.head || each.device.value_or(agent.device_index) != agent.device_index) continue;
    impaired += since_last_beat(each.begin, each.end);
  }
  // A ban stops no beat, and nor does a device that waits. But a host that has rebooted cannot attach.
  if (last_boots_[agent.head] > attached) {
    for (auto* kind : {&bans_, &waits_}) {
      for (const Ban& ban : (*kind)[{agent.device, agent.head}])
        impaired += since_last_beat(ban.begin, ban.end);
    }
  }
  if (impaired >= kExcuse) return;
  scheduler_.fail("promise 8: {} was fenced for silence, but was held up for only {} ms since its last beat",
                  describe(agent), impaired / 1ms);
}

void Alibis::judge_slot_fence(const Identity& worker) {
  const auto seat = seats_.find(seat_of(worker));
  if (seat == seats_.end() || is_cloned(worker.head) || dead_.contains(seat->second)) return;
  scheduler_.fail("promise 2: {} was fenced while its worker lives", describe(worker));
}

}  // namespace tenure::sim
