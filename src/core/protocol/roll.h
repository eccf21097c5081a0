// The words by which managers are asked for the policy, and answer. They have no address, so every device
// carries these, even one that serves nobody. docs/formats/policy.md has the rules, and model/quorum.pml
// checks them.
#pragma once

#include <bitset>

#include "core/base/bytes.h"
#include "core/protocol/identity.h"
#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure {

// Any two such sets of the pool's managers, one that saves and one that is read, have a manager in common.
constexpr unsigned needed_to_save(unsigned managers) { return managers / 2 + 1; }
constexpr unsigned needed_to_read(unsigned managers) { return managers - needed_to_save(managers) + 1; }

using ManagerSet = std::bitset<kMaxManagers>;

// A hash of a server's address. It is odd.
enum class ServerName : uint32_t {};
constexpr ServerName server_name_from(uint64_t hash) { return ServerName{static_cast<uint32_t>(hash) | 1}; }
// A device's `server` setting, once it names another. Only the author rises, so no counter need be reserved.
constexpr Setting renamed(Setting server, ServerName name) {
  const Setting same(std::max(server.counter(), 1U), server.author(), raw(name));
  return std::bit_cast<Setting>(same.bits() + Setting(0, 1, 0).bits());
}

// What a device's own cluster.toml says now. The device writes it. One of 0.5.0 leaves it blank.
struct DeviceFile {
  static constexpr size_t kOffset = offsetof(ControlHeader, managers) + 87 * sizeof(uint64_t);
  // A manager stores `address` in this word, if that is where it reaches a server with another name.
  static constexpr size_t kDialledOffset = kOffset + sizeof(uint64_t);

  ServerName address{};
  uint16_t managers = 0;
  uint16_t devices = 0;  // up to the last that has not been removed

  static DeviceFile of(const ControlHeader& header) {
    return read_as<DeviceFile>(bytes_of(header).subspan(kOffset));
  }
};

// A manager's word that, after it saw the question, the device got all of the policy that it had.
struct ManagerAnswer {
  uint32_t question = 0;
  uint32_t start : 26 = 0;    // random, for each start of the manager
  uint32_t managers : 4 = 0;  // in its cluster.toml; 0 if it has not answered
  uint32_t ready : 1 = 0;     // it had caught up
  uint32_t saved : 1 = 0;     // and its disk has all that the device had

  bool operator==(const ManagerAnswer&) const = default;
};

enum class Readiness : uint32_t {
  kCaughtUp,
  kWaiting,  // for managers to answer this start
  kUnnamed,  // the policy names another server for this device
};

struct Roll {
  static constexpr size_t kOffset = offsetof(ControlHeader, managers) + 89 * sizeof(uint64_t);

  Setting managers;  // how many the pool has; part of the policy
  // Whoever asks adds one by CAS. The device draws another number whenever it begins to wait.
  uint64_t question = 0;
  std::array<ManagerAnswer, kMaxManagers> answers{};
  ServerName server{};    // device: its own name. One of 0.4.0 has none, and never waits
  Readiness readiness{};  // device

  // False once the device has started again, and so may have lost what it had when that was asked.
  bool still_has(uint32_t asked) const { return static_cast<uint32_t>(question) - asked < 1U << 16; }
  // That manager's answer, if it is to `asked` or to a later question. Otherwise a blank.
  ManagerAnswer answer_to(uint32_t asked, size_t manager) const {
    const bool is_fresh = answers[manager].question - asked <= static_cast<uint32_t>(question) - asked;
    return still_has(asked) && is_fresh ? answers[manager] : ManagerAnswer();
  }
  ManagerSet ready_since(uint32_t asked) const {
    ManagerSet ready;
    for (size_t manager = 0; manager < kMaxManagers; ++manager) {
      const ManagerAnswer answer = answer_to(asked, manager);
      ready[manager] = answer.ready != 0 && answer.managers == managers.value();
    }
    return ready;
  }
  // Whether the device has every change that was saved before that was asked.
  bool has_all_since(uint32_t asked) const {
    return ready_since(asked).count() >= std::max(needed_to_read(managers.value()), 1U);
  }
  bool operator==(const Roll&) const = default;

  static Roll of(const ControlHeader& header) { return read_as<Roll>(bytes_of(header).subspan(kOffset)); }
  static Address at(const Layout& layout, size_t offset = 0) {
    return layout.header.start + kOffset + offset;
  }
};

// Why that device serves no host, or kOk.
inline Status obstacle_in(const ControlHeader& header) {
  const Readiness readiness = Roll::of(header).readiness;
  if (readiness == Readiness::kUnnamed) return Status::kUnnamed;
  return readiness == Readiness::kWaiting || header.admitting == 0 ? Status::kNotReady : Status::kOk;
}

static_assert(sizeof(ManagerAnswer) == 8 && sizeof(Roll) == 88);

}  // namespace tenure
