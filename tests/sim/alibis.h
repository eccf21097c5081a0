// Every fence needs a reason in what the faults really did (promises 7, 8 and 10).
#pragma once

#include <set>

#include "process.h"

namespace tenure::sim {

class Alibis {
 public:
  explicit Alibis(Scheduler& scheduler) : scheduler_(scheduler) {}

  // From now until `end` the head's beats may not reach that device, or with none any device.
  void impair(Head head, std::optional<DeviceIndex> device, Time end);
  // From now on nothing excuses a fence for silence.
  void accept_none() { strict_ = true; }
  void booted(Head head);
  // That memory has the head as banned, or as not.
  void set_ban(DeviceId memory, Head head, bool banned) { note(bans_[{memory, head}], banned); }
  // Whether the head's agent must wait to attach there: for the managers, or because it has a rival.
  void set_waiting(DeviceId memory, Head head, bool waits) { note(waits_[{memory, head}], waits); }
  // A command may fence any incarnation that begins by `until`. Managers finish its `orders` later, each
  // once.
  void ordered(Head head, FenceCause cause, Time until, unsigned orders);
  void agent_started(Head head) { ++starts_[head]; }
  // A second machine has the head. A clone also has its incarnation and its slots.
  void doubled(Head head, bool is_clone);
  bool is_cloned(Head head) const;
  // That memory may name a tenancy again, but must let no worker use it.
  void rolled_back(DeviceId memory) { rolled_back_.insert(memory); }
  void seated(const Identity& worker, Pid pid);
  void died(Pid pid) { dead_.insert(pid); }

  // An agent cannot beat from the time that its key was `revoked`.
  void judge_fence(const Identity& agent, FenceCause cause, Time attached, Time last_beat, Time revoked);
  void judge_slot_fence(const Identity& worker);

 private:
  struct Impairment {
    Head head{};
    std::optional<DeviceIndex> device;
    Time begin{};
    Time end{};
  };
  struct Ban {
    Time begin{};
    Time end = Time::max();
  };
  struct Warrant {
    unsigned count = 0;  // for each device's memory
    Time until{};
  };
  using Seat = std::tuple<DeviceId, Head, Incarnation, Slot, Epoch>;
  static Seat seat_of(const Identity& who) {
    return {who.device, who.head, who.incarnation, who.slot, who.epoch};
  }

  void note(std::vector<Ban>& bans, bool banned);

  Scheduler& scheduler_;
  bool strict_ = false;
  std::vector<Impairment> impairments_;
  std::map<std::pair<DeviceId, Head>, std::vector<Ban>> bans_, waits_;
  std::map<Head, Time> last_boots_;
  std::map<std::pair<Head, FenceCause>, Warrant> warrants_;
  std::map<std::tuple<DeviceId, Head, FenceCause>, unsigned> used_;
  std::map<Seat, Pid> seats_;
  std::set<Pid> dead_;
  std::set<DeviceId> rolled_back_;
  std::map<Head, bool> doubled_;
  std::map<Head, unsigned> starts_;
};

}  // namespace tenure::sim
