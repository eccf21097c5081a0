// The devices' copies of the policy. Managers and commands bring them into agreement by the same steps,
// each conditional or idempotent, so any number may do so at once and any may die halfway.
#pragma once

#include <deque>
#include <functional>

#include "control/pool/policy.h"
#include "control/pool/read.h"

namespace tenure::control {

// Whether a copy has every change that was complete. A device that has restarted may be an older copy.
enum class Trust : uint8_t {
  kInDoubt,
  kVouched,  // by agents' marks, which miss a past that ran while those agents were away
  kSure,
};

// One device's copy, as read.
struct Replica {
  Heads heads;
  std::vector<PolicyRecord> records;  // by Head, for all kMaxHeads

  bool ok() const { return heads.ok(); }
  bool admitting() const { return heads.header.admitting != 0; }
  bool serves() const { return ok() && admitting(); }
  // Tells this start of its server from the others. Never 0. A device of 0.3.0 shows no `restart`.
  uint64_t start() const {
    const DeviceTime restart = std::max(heads.header.restart, heads.header.in_doubt_until);
    return std::max<uint64_t>(1, restart.time_since_epoch().count());
  }
  Trust trust() const;
  bool in_doubt() const { return trust() == Trust::kInDoubt; }
  Policy policy() const;
};

DeviceTime latest_time(std::span<const Replica> copies);

Task<Replica> read_replica(Channel& channel, const Layout& layout);

Cas change_share(const Layout& layout, Head head, Share seen, BlockCount limit);

// One device, for a party with the managers' key.
class ManagerPort {
 public:
  ManagerPort(Runtime& runtime, const Site& where, const Credential& credential);

  // A channel that fails with kWrongDevice once the memory `id` is gone. Whatever was decided from a read
  // goes through one of these, since incarnations and policy start over in new memory.
  Channel pinned(DeviceId id, Purpose purpose) const;
  static constexpr DeviceId kAnyMemory{};

  // The same party's port to another server of this device.
  ManagerPort at(const Site& other) const { return {reader.runtime(), other, credential_}; }

  // kOk once all of them are complete.
  Task<Status> fence(DeviceId id, std::vector<Fence> fences) const;

  const Site site;
  const Layout layout;
  Channel reader;  // to whichever memory the device has now
  // The reader's device_time() when settling last went on without it. A later one shows that it is only slow.
  std::optional<DeviceTime> passed_over_at;
  bool may_have_rival = false;  // another server may be in use for this device, so this one is not admitted

 private:
  const Credential credential_;
};

// For a server that the pool has left, but that still serves: gives it the bans and revocations, and fences
// the banned hosts. It takes nothing from there.
Task<> bring_bans(ManagerPort& port, Policy policy);

class Replicas {
 public:
  // `party` is a manager's index, or kOperator. `managers` matters to managers alone, and is 0 for one that
  // could not read its own disk.
  Replicas(Runtime& runtime, const ManagersKey& managers_key, Head party, unsigned managers = 0);

  // Takes on the devices that it does not have yet. Reads of one that has been removed are kRemoved.
  void extend(std::span<const Site> sites);
  std::deque<ManagerPort>& ports() { return ports_; }
  const std::deque<ManagerPort>& ports() const { return ports_; }
  const std::vector<Site>& sites() const { return sites_; }

  // Merges `policy` and the devices' copies both ways, lets new devices admit hosts when they may, and
  // carries out the fences that the policy calls for. Returns each device's copy: all that is done on those
  // that serve. A device that has stalled delays the others only briefly. It only lowers shares; share_out()
  // raises them. `policy` must outlive the task.
  // `veto` may throw to stop it. It sees what the devices have after each reading, before any is written to.
  using Veto = std::function<void(const Policy&)>;
  Task<std::vector<Replica>> settle(Policy& policy, Veto veto = {});

 private:
  Runtime& runtime_;
  const Credential credential_;
  const unsigned managers_;
  std::deque<ManagerPort> ports_;
  std::vector<Site> sites_;
};

}  // namespace tenure::control
