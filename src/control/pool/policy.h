// What operators have decided: bans, quotas, revoked keys, ordered fences and the silence timeout.
// Every device and every manager's disk holds a copy. docs/formats/policy.md has the rules in full.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "control/pool/site.h"
#include "core/base/bytes.h"
#include "core/protocol/layout.h"

namespace tenure::control {

inline constexpr Duration kDefaultSilence = 3s;
inline constexpr Duration kShortestSilence = 1s;
inline constexpr Duration kLongestSilence = 24h;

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
  Setting counter_floor;    // a change's counter must be higher than this one's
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

struct DevicePolicy {
  Setting duty;
  Setting suspended_until;  // the pool's, with the same counter, by this device's clock

  bool operator==(const DevicePolicy&) const = default;
};
using DevicePolicies = std::array<DevicePolicy, kMaxDevices>;

// A rise of the counter floor. Of two pasts that have parted, the one with the later leap is the later.
struct Leap {
  using Time = std::chrono::duration<uint64_t, std::centi>;  // since 1970

  Leap() = default;
  Leap(Time time, uint32_t floor) : bits(time.count() << 24 | floor) {}
  Time time() const { return Time(bits >> 24); }
  uint32_t floor() const { return bits & 0xFFFFFF; }
  auto operator<=>(const Leap&) const = default;

  uint64_t bits = 0;
};
// The latest first, so that each word only rises.
using Leaps = std::array<Leap, 32>;

struct Policy {
  PoolPolicy pool;
  std::map<Head, HeadPolicy> heads;
  Setting default_quota;  // plus one, for each head that has none of its own; 0 is no limit
  Setting draining;       // as version 0.2 stored drains: a bit for each device, until that has a `duty`
  DevicePolicies devices{};
  // When it was begun from nothing, as when every device and disk had lost it; 0 if before version 0.3.
  // Counters start over then, so those of different foundings cannot be compared.
  uint64_t founded = 0;
  Leaps leaps{};
  // On a manager's disk; 0 until it is stamped. A device's copy needs none, since its key says whose it is.
  uint32_t pool_name = 0;

  bool bans(Head head) const { return heads.contains(head) && heads.at(head).banned.value() != 0; }
  bool drains(size_t device) const;
  DeviceTime suspension_end(size_t device) const;
  // The pool's devices that a cluster.toml lacks if it has only so many.
  std::vector<DeviceIndex> unlisted(size_t listed) const;

  // The head's own quota, or else the default.
  std::optional<BlockCount> limit(Head head) const;
  // Those that have, or once had, a limit or another setting.
  std::vector<Head> heads_concerned() const;

  // Takes the larger of each setting, so the order of merges does not matter. A policy of an earlier
  // founding gives only the settings that the later one has never made, and orders no fence. One
  // that has missed a leap overrides no setting that was made since.
  void merge(const Policy& other);
  // If the two leapt apart, as when this one comes from a past that the devices have lost, it takes what
  // `latest` has made since, whatever the counters. REQUIRES: `latest` has every complete change.
  void yield_to(const Policy& latest);
  // Takes what `other` has made under a leap that is later than `seen`, whatever the counters.
  void yield_to_later(const Policy& other, Leap::Time seen);
  // The reverse, for new memory that got a lost past first: raises what was made under a later leap above
  // that.
  void outrank_earlier(const Policy& other);
  Leap::Time last_leap() const { return std::ranges::max(leaps).time(); }
  uint32_t highest_counter() const;
  // Makes later changes outrank those that the devices may have lost, though a manager's disk has them.
  // `occasion` is kept as the floor's value.
  void leap(uint32_t occasion, DeviceTime now);
  // A setting that overrides `current`, and all that a manager's disk may hold in its place.
  Setting successor(Setting current, uint8_t author, uint32_t value) const;
  bool operator==(const Policy&) const = default;
};

// The first words of ControlHeader::managers.
struct ManagersBoard {
  PoolPolicy policy;
  DeviceTime asked;  // a command wants the policy, as it stood then, on a manager's disk
  DeviceTime saved;  // the latest `asked` that a manager has served
  std::array<uint64_t, kMaxManagers> merged;  // Replica::start(): it has what that manager's disk had then
  DeviceTime tended;  // when a manager last had nothing to sweep, or was gaining on it: agents need not look
  Setting default_quota;
  uint64_t sharing;  // unused, but managers of 0.2.0 write it
  Setting draining;
  DevicePolicies devices;
  uint64_t founded;
  uint64_t turns;        // how many requests have brought settings while the device admitted nobody
  uint64_t confirmed;    // Replica::start(): it is known to have had every complete change since
  uint64_t born;         // the counter floor at its admission: an order up to that is older than its hosts
  uint64_t watched;      // a manager::Silence::Vigil
  DeviceTime outranked;  // when a manager last saw another server in use for this device
  // Of two servers that serve one device, the one with the lower is shut. While one admits nobody, this is
  // its rival's, and keeps it so.
  uint64_t rank;
  Leaps leaps;

  bool removes(size_t device) const { return devices[device].duty.value() == raw(Duty::kRemoved); }
  // All of the policy but the heads'.
  Policy pool_policy() const { return {policy, {}, default_quota, draining, devices, founded, leaps}; }

  static ManagersBoard of(const ControlHeader& header) {
    return read_as<ManagersBoard>(bytes_of(header.managers));
  }
  static Address at(const Layout& layout, size_t offset) {
    return layout.header.start + offsetof(ControlHeader, managers) + offset;
  }
};

static_assert(sizeof(ManagersBoard) <= sizeof(ControlHeader::managers));

// The usual parts of `quota`, by device and in proportion to size, that add up to it.
// No part grows when the quota falls or a device is added.
std::vector<BlockCount> split_quota(BlockCount quota, std::span<const Site> sites);

// The file on a manager's disk. Parsing throws std::runtime_error.
std::string format_policy(const Policy& policy);
Policy parse_policy(std::string_view text);

}  // namespace tenure::control
