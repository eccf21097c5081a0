// What an agent keeps in its run folder, so that a restart is not a reboot. Each part is saved before use.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/pool/site.h"

namespace tenure::agent {

// One worker's stay in one slot. Random, and never 0.
enum class Use : uint64_t {};

struct AgentMember {
  Use use{};
  std::string name;
  std::string version;
  bool operator==(const AgentMember&) const = default;
};

// For whom an epoch of a slot is opened.
struct SlotUse {
  Use use{};
  Epoch epoch{};
  bool operator==(const SlotUse&) const = default;
};

// The latest Attach sent to one device, which may not have arrived.
struct Attachment {
  DeviceId device{};
  Incarnation incarnation{};
  uint64_t nonce = 0;
  bool served = false;  // it has had the turn that a boot gives it, and may unseat nobody again
  std::map<Slot, SlotUse> seats;
  // Where the device last answered, or else where it was first said to be. A cluster.toml may be wrong or
  // old.
  std::optional<control::Site> site;
  bool operator==(const Attachment&) const = default;
};

// Empty after a boot.
struct State {
  std::map<Slot, AgentMember> members;
  std::map<DeviceIndex, Attachment> attachments;
  bool outranked = false;  // it has seen another machine beat for its head, and may unseat nobody anywhere

  // What must be known for as long as the worker in `slot` lives. It is also kept in that worker's file.
  State part_of(Slot slot) const;
  // Catches up with a living worker's part, in case this state is older.
  void merge(const State& part);
  bool operator==(const State&) const = default;
};

}  // namespace tenure::agent
