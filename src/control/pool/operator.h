// What commands do to a pool, with the managers' key:
//
//   control::Operator op(loop, config);
//   const control::ChangeOutcome outcome = loop.run(op.fence(Head{3}));
//
// Every call ends by its timeout, and says which devices it could not reach. A change or a status takes many
// round trips, so its timeout counts from when it was last unhindered, for up to a minute more. Calls may
// overlap, and must end or be destroyed before the Operator is. A value out of range is
// std::invalid_argument.
#pragma once

#include "control/pool/pursuit.h"
#include "control/pool/table_scan.h"

namespace tenure::control {

struct WorkerStatus {
  Head head{};
  Slot slot{};
  SlotRecord record{};
  std::string name;
  std::string version;
};

struct DeviceStatus {
  Heads heads;                        // heads.status says whether it was reached
  std::vector<WorkerStatus> workers;  // the slots of live heads that are in use or hold blocks
  Backing backing{};
  Policy policy;                        // this device's own copy
  std::vector<PolicyRecord> records{};  // by Head, with the device's allotment of each quota
};

struct PoolStatus {
  std::vector<DeviceStatus> devices;
  std::vector<Unreached> unreached;  // also those that the pool has, and cluster.toml does not list
  Policy policy;
  // Over the devices that are believed. Blocks that await a sweep count as owned, and again as stale. Of a
  // draining device, only the blocks that are still held count.
  BlockCount total = 0;
  BlockCount free = 0;
  BlockCount owned = 0;
  BlockCount offered = 0;
  BlockCount stale = 0;
  BlockCount shared = 0;  // the size of the devices that grant claims, which fair shares divide

  bool reached_any() const { return std::ranges::any_of(devices, &Heads::ok, &DeviceStatus::heads); }
  Duration suspension() const;  // how much longer nobody is fenced for silence
};

class Operator {
 public:
  static constexpr Duration kTimeout = 5s;
  static constexpr Duration kLongestOvertime = 60s;
  static constexpr Duration kTimeToCatchUp = 3s;

  Operator(Runtime& runtime, std::span<const Site> sites, const ManagersKey& managers_key);
  Operator(Runtime& runtime, const cluster::Config& config)
      : Operator(runtime, sites_of(config), config.managers_key()) {}

  // For a caller whose timeouts must hold even while a distant device answers.
  void forgo_overtime() { overtime_ = 0s; }

  // Its changes then throw std::runtime_error if that host has left the pool, since another may have its
  // head.
  void insist_on(const cluster::HostConfig& host) { named_host_ = {host.head, host.holder}; }

  // Reads try once, so a device that refuses connections costs no wait.
  // Only a server that may answer for the pool (witness.h) is believed. One that has just started gets time.
  Task<PoolStatus> status(Duration timeout = kTimeout);
  // What each server says of itself, believed or not: for those who start or remove servers.
  Task<PoolStatus> servers(Duration timeout = kTimeout, Duration time_to_catch_up = 0s);
  Task<Heads> heads(DeviceIndex device, Duration timeout = kTimeout);
  Task<Loaded<Word>> table(DeviceIndex device, Duration timeout = 30s);  // by Block; not one snapshot
  Task<Status> scan_table(DeviceIndex device, StretchVisitor visit, Duration timeout);  // see table_scan.h

  // Changes keep trying until they are complete, or another has replaced them.
  // Fences the incarnation that each device has now. `cause` is kOperator or kReclaim. It needs no manager.
  Task<ChangeOutcome> fence(Head head, FenceCause cause = FenceCause::kOperator, Duration timeout = kTimeout);
  Task<ChangeOutcome> ban(Head head, Duration timeout = kTimeout);
  Task<ChangeOutcome> unban(Head head, Duration timeout = kTimeout);
  // Of the pool-wide cache. Throws std::runtime_error if the pool knows of a later holder of the head.
  Task<ChangeOutcome> set_member(Head head, uint32_t holder, bool is_member, Duration timeout = kTimeout);
  // Of a shared namespace. It changes those rules whose counter in `wanted` is not 0.
  Task<ChangeOutcome> set_rules(uint64_t id, const RuledNamespace& wanted, Replicas::Veto veto,
                                Duration timeout);
  Task<ChangeOutcome> set_quota(Head head, std::optional<BlockCount> blocks, Duration timeout = kTimeout);
  // For every head that has none of its own.
  Task<ChangeOutcome> set_default_quota(std::optional<BlockCount> blocks, Duration timeout = kTimeout);
  // A drained head has a quota of 0, and gets its own back afterwards. set_quota also ends a drain.
  Task<ChangeOutcome> set_drained(Head head, bool drained, Duration timeout = kTimeout);
  // Moves the parts of the head's quota so that it may grow by that much on the device, for some seconds.
  // False if the quota has no such room, or a device is away.
  Task<bool> move_quota(Head head, DeviceIndex device, BlockCount blocks);
  // Refuses the head's keys below `generation` for good, and fences it.
  Task<ChangeOutcome> revoke_keys(Head head, uint32_t generation, Duration timeout = kTimeout);
  // A draining device grants no claims. Those that it has stay.
  Task<ChangeOutcome> set_duty(DeviceIndex device, Duty duty, Duration timeout = kTimeout);
  // Sets Duty::kRemoved, and records when.
  Task<ChangeOutcome> remove(DeviceIndex device, DeviceTime now);
  // Puts those devices' servers into use, where they are unnamed. Only for a caller that knows that they can
  // have no other, or their block numbers would have two holders.
  Task<ChangeOutcome> name_servers(std::bitset<kMaxDevices> devices, Duration timeout = kTimeout);
  // No other Operator changes such a drain, or the quota or duty that it is part of: the call throws
  // std::runtime_error. So does one that would bring back a removed device.
  Task<ChangeOutcome> drain_for_removal(Head head);
  Task<ChangeOutcome> drain_for_removal(DeviceIndex device);
  // Throw as those calls would.
  void refuse_to_undo_removal(const Policy& policy, Head head) const;
  void refuse_to_undo_removal(const Policy& policy, DeviceIndex device) const;
  // Lets this one change the drain of any removal, for when that is known to have ended.
  void overrule_removals() { overruled_ = {kLastCounter, UINT8_MAX, UINT32_MAX}; }
  Task<ChangeOutcome> set_silence(Duration silence, Duration timeout = kTimeout);
  // Nobody is fenced for silence for `period` from now. 0 ends a suspension.
  Task<ChangeOutcome> suspend_silence(Duration period, Duration timeout = kTimeout);

  // Frees what that head's fenced incarnations have on the device. It ends only when nothing is left, or with
  // the reason why the device cannot be read.
  Task<Status> sweep(DeviceIndex device, Head head);

  Runtime& runtime() const { return runtime_; }
  // For commands that talk to one device themselves.
  ManagerPort& port(DeviceIndex device) { return replicas_.ports().at(raw(device)); }

 private:
  Task<DeviceStatus> read_server(DeviceIndex device, Duration timeout, Duration time_to_catch_up,
                                 Policy& policy);
  Task<ChangeOutcome> change(Change what, Duration timeout);
  Task<ChangeOutcome> change_quota(Head head, Change what, Duration timeout);
  Change assign_duty(DeviceIndex device, Duty duty, uint8_t author);
  Change assign_drain(Head head, bool drained, uint8_t author);
  Setting own_drain(Setting drain);
  bool is_anothers_removal(Setting drain) const { return is_of_a_removal(drain) && drain > overruled_; }

  Runtime& runtime_;
  Replicas replicas_;
  Duration overtime_ = kLongestOvertime;
  std::map<DeviceIndex, Instant> waiting_since_;  // when each server that has not caught up was first seen so
  std::optional<std::pair<Head, uint32_t>> named_host_;  // with its holder
  Setting overruled_;                                    // a removal's drain up to this one may be changed
};

}  // namespace tenure::control
