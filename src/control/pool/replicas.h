// The devices' copies of the policy. Managers and commands bring them into agreement by the same steps,
// each conditional or idempotent, so any number may do so at once and any may die halfway.
#pragma once

#include <deque>
#include <functional>

#include "control/pool/policy.h"
#include "control/pool/read.h"

namespace tenure::control {

// One device's copy, as read.
struct Replica {
  Heads heads;
  std::vector<PolicyRecord> records;  // by Head, for all kMaxHeads
  std::array<Setting, kMaxDevices> servers{};
  Roll roll;                                      // as it was before the rest was read
  std::vector<MemberSetting> members;             // by Head, or none if the device keeps none
  std::optional<std::vector<RulesRecord>> rules;  // likewise; those in use

  bool ok() const { return heads.ok(); }
  bool admitting() const { return heads.header.admitting != 0; }
  // Whether it is not new memory. It may be waiting for managers.
  bool has_policy() const { return ok() && admitting(); }
  bool serves() const { return has_policy() && roll.readiness == Readiness::kCaughtUp; }
  bool has_caught_up() const;
  DeviceFile file() const { return DeviceFile::of(heads.header); }
  Policy policy() const;
};

Task<Replica> read_replica(Channel& channel, const Layout& layout, HeadsMirror* mirror = nullptr);

Cas change_allotment(const Layout& layout, Head head, Allotment seen, BlockCount limit);

// One device, for a party with the managers' key.
class ManagerPort {
 public:
  ManagerPort(Runtime& runtime, const Site& where, const Credential& credential);

  // A channel that fails with kWrongDevice once the memory `id` is gone. Whatever was decided from a read
  // goes through one of these, since incarnations and policy start over in new memory.
  Channel pinned(DeviceId id, Purpose purpose) const;
  Credential credential(DeviceId id, Purpose purpose) const;  // of such a channel
  static constexpr DeviceId kAnyMemory{};

  // The same party's port to another server of this device.
  ManagerPort at(const Site& other) const { return {reader.runtime(), other, credential_}; }

  // kOk once all of them are complete.
  Task<Status> fence(DeviceId id, std::vector<Fence> fences) const;

  const Site site;
  const Layout layout;
  Channel reader;      // to whichever memory the device has now
  HeadsMirror mirror;  // of that
  // The reader's device_time() at the start of a reading in which it lagged behind the others. A later one
  // shows that it is only slow.
  std::optional<DeviceTime> late_at;
  std::optional<Instant> unread_since;  // when the oldest reading began that has not ended
  // How long the device steadily takes to answer, if that is known. A pinned channel allows for it.
  Duration lag{};
  // What a manager's polls have heard, for the one reader of each topic to take. Everything, after each poll
  // of a device that tells no news.
  News news = News::all();
  std::pair<Setting, Instant> suspension;  // the device's last, and its end by this party's clock

 private:
  const Credential credential_;
};

// For a server at an address that the device had before: gives it the settings, and carries out the fences
// that follow from the bans and from the device's name. It takes nothing from there. Returns its copy.
Task<Replica> bring_policy(ManagerPort& port, Policy policy);

class Replicas {
 public:
  // `party` is a manager's index, or kOperator.
  Replicas(Runtime& runtime, const ManagersKey& managers_key, Head party);

  // Takes on the devices that it does not have yet. Reads of one that has been removed are kRemoved.
  void extend(std::span<const Site> sites);
  std::deque<ManagerPort>& ports() { return ports_; }
  const std::deque<ManagerPort>& ports() const { return ports_; }
  const std::vector<Site>& sites() const { return sites_; }

  // Merges `policy` and the devices' copies both ways, lets new devices admit hosts when they may, and
  // carries out the fences that the policy calls for. Returns each device's copy: all that is done on those
  // that were read. A device that has stalled delays the others only briefly. It only lowers allotments;
  // allot() raises them. `policy` must outlive the task. `veto` may throw to stop it. It sees what the
  // devices have after each reading, before any is written to.
  using Veto = std::function<void(const Policy&)>;
  Task<std::vector<Replica>> settle(Policy& policy, Veto veto = {});
  // The same, as if those devices were away.
  Task<std::vector<Replica>> settle_without(std::bitset<kMaxDevices> left_out, Policy& policy);
  // Those that keep the others waiting.
  std::bitset<kMaxDevices> stragglers() const;

 private:
  Runtime& runtime_;
  const Credential credential_;
  std::deque<ManagerPort> ports_;
  std::vector<Site> sites_;
};

}  // namespace tenure::control
