// What operators have decided: bans, quotas, revoked keys, ordered fences and the silence timeout.
// Every device and every manager's disk holds a copy. docs/formats/policy.md has the rules in full.
#pragma once

#include <algorithm>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>

#include "control/pool/site.h"
#include "core/base/bytes.h"
#include "core/protocol/roll.h"

namespace tenure::control {

inline constexpr Duration kDefaultSilence = 3s;
inline constexpr Duration kShortestSilence = 1s;
inline constexpr Duration kLongestSilence = 24h;
inline constexpr uint32_t kLastCounter = (1 << 24) - 1;

// The author of the drain, a `quota` or a `duty`, that a removal relies on until it is done.
inline constexpr uint8_t kRemoval = raw(kOperator) + 1;
inline bool is_of_a_removal(Setting drain) { return drain.author() == kRemoval; }

struct HeadPolicy {
  static constexpr uint32_t kDrained = 1U << 31;  // in `quota`: the limit is 0 until this is cleared

  Setting banned;
  Setting key_floor;  // has no counter, so that it only rises
  Setting quota;      // plus one; 0 is no limit
  Setting fence;      // the latest ordered: its author is the FenceCause, and it has no value

  bool drained() const { return (quota.value() & kDrained) != 0; }
  std::optional<BlockCount> limit() const {
    if (drained()) return 0;
    return quota.value() == 0 ? std::nullopt : std::optional<BlockCount>(quota.value() - 1);
  }
  bool operator==(const HeadPolicy&) const = default;
};

// The value of a revocation's order on a device that has carried it out.
inline constexpr uint32_t kTiedToNone = UINT32_MAX;

// Of an order to fence. Nothing, if no command gives that one.
std::optional<FenceCause> cause_of(Setting fence);

struct PoolPolicy {
  Setting silence_ms;       // 0: kDefaultSilence
  Setting suspended_until;  // nobody is fenced for silence before this second, unless a device has its own
  Setting counter_floor;    // the latest counter that was reserved
  Setting split;            // among how many devices quotas are split

  Duration silence() const {
    if (silence_ms.value() == 0) return kDefaultSilence;
    return std::clamp<Duration>(silence_ms.value() * 1ms, kShortestSilence, kLongestSilence);
  }
  // Whether a party that knows of so many devices knows of all.
  bool fits(size_t devices) const { return devices >= split.value(); }
  bool operator==(const PoolPolicy&) const = default;
};

// A removed device drains too, for the sake of those who have not heard.
enum class Duty : uint8_t { kServing, kDraining, kRemoved };

using DevicePolicies = std::array<DevicePolicy, kMaxDevices>;

struct RuledNamespace {
  std::string name;  // as much as a RulesRecord takes
  NamespaceRules rules;

  bool operator==(const RuledNamespace&) const = default;
};

struct Policy {
  PoolPolicy pool;
  std::map<Head, HeadPolicy> heads;
  Setting default_quota;  // plus one, for each head that has none of its own; 0 is no limit
  Setting draining;       // as version 0.2 stored drains: a bit for each device, until that has a `duty`
  DevicePolicies devices{};
  // When it was begun from nothing, as when every device and disk had lost it; 0 if before version 0.3.
  // Counters start over then, so those of different foundings cannot be compared.
  uint64_t founded = 0;
  Setting managers;  // how many the pool has
  // By device: a ServerName. During a move it is the old one's less one, which no server has.
  std::array<Setting, kMaxDevices> servers{};
  // On a manager's disk; 0 until it is stamped. A device's copy needs none, since its key says whose it is.
  uint32_t pool_name = 0;
  MemberSettings members;                         // of the pool-wide cache
  std::map<uint64_t, RuledNamespace> namespaces;  // shared ones, by id

  bool bans(Head head) const { return heads.contains(head) && heads.at(head).banned.value() != 0; }
  MemberSetting membership(Head head) const {
    return members.contains(head) ? members.at(head) : MemberSetting();
  }
  bool drains(size_t device) const;
  bool removes(size_t device) const { return devices[device].duty.value() == raw(Duty::kRemoved); }
  bool may_serve(size_t device, ServerName server) const {
    return servers[device] == Setting() || servers[device].value() == raw(server);
  }
  std::optional<DeviceTime> removed_at(size_t device) const;  // nothing if version 0.5 removed it
  DeviceTime suspension_end(size_t device) const;
  // The pool's devices that a cluster.toml lacks if it has only so many.
  std::vector<DeviceIndex> unlisted(size_t listed) const;

  // The head's own quota, or else the default.
  std::optional<BlockCount> limit(Head head) const;
  // Those that have, or once had, a limit or another setting.
  std::vector<Head> heads_concerned() const;

  // Takes the larger of each setting, so the order of merges does not matter. A policy of an earlier
  // founding gives only the settings that the later one has never made, and orders no fence.
  void merge(const Policy& other);
  void merge(uint64_t id, const RuledNamespace& other);
  uint32_t highest_counter() const;
  uint64_t rules_version() const;  // see RulesFront
  // Whether nothing was ever decided under it. Its first managers and servers name themselves, and raise
  // the floor.
  bool is_blank() const;
  // Raises the floor above every counter, and returns it.
  uint32_t reserve_counter();
  // A setting that overrides `current`, for a fence, which cannot wait for a counter to be reserved.
  Setting successor(Setting current, uint8_t author, uint32_t value) const;
  bool operator==(const Policy&) const = default;
};

// The first words of ControlHeader::managers.
struct ManagersBoard {
  PoolPolicy policy;
  std::array<uint64_t, 10> unused;
  DeviceTime tended;  // when a manager last had nothing to sweep, or was gaining on it: agents need not look
  Setting default_quota;
  uint64_t sharing;  // unused, but managers of 0.2.0 write it
  Setting draining;
  std::array<DevicePolicy, kFirstDevices> devices;
  uint64_t founded;
  uint64_t turns;      // how many requests have brought settings while the device admitted nobody
  DeviceTime born_at;  // when `born` was set
  uint64_t born;       // an order to fence with a counter up to this is older than the memory's hosts
  uint64_t watched;    // a manager::Silence::Vigil
  std::array<uint64_t, 29> unused_last;
  DeviceTime ruling_until;  // one `namespace set` has its turn
  RulesFront rules;

  static ManagersBoard of(const ControlHeader& header) {
    return read_as<ManagersBoard>(bytes_of(header.managers));
  }
  static Address at(const Layout& layout, size_t offset) {
    return layout.header.start + offsetof(ControlHeader, managers) + offset;
  }
};

static_assert(offsetof(ControlHeader, managers) + sizeof(ManagersBoard) == DeviceFile::kOffset);

static_assert(offsetof(ControlHeader, managers) + offsetof(ManagersBoard, rules) == RulesFront::kOffset);
static_assert(offsetof(PoolPolicy, split) == ControlHeader::kSplit * sizeof(uint64_t));
static_assert(offsetof(ManagersBoard, founded) == ControlHeader::kFounded * sizeof(uint64_t));

// All of the policy but the heads', the managers and the servers.
Policy pool_policy(const ControlHeader& header, const LaterDevices& later_devices);
// Where every device keeps that one's DevicePolicy.
Address device_policy_at(const Layout& layout, size_t device);

// The usual parts of `quota`, by device and in proportion to size, that add up to it.
// No part grows when the quota falls or a device is added.
std::vector<BlockCount> split_quota(BlockCount quota, std::span<const Site> sites);

// The file on a manager's disk. Parsing throws std::runtime_error.
std::string format_policy(const Policy& policy);
Policy parse_policy(std::string_view text);
MemberSettings parse_members(const nlohmann::ordered_json& list);

}  // namespace tenure::control
