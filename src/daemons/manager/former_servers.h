// Watches the addresses that a device had before, in case its new one is a mistake. The device's own server
// gets the bans there, and other memory that has its name is kept out of use.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::manager {

// One that a manager has used for a device.
struct KnownServer {
  DeviceIndex device{};
  std::string address;
  BlockCount blocks = 0;
  bool operator==(const KnownServer&) const = default;
};
using KnownServers = std::vector<KnownServer>;  // oldest first

// The file on a manager's disk. Parsing throws std::exception.
// `cluster` tells a cluster from a copy of its folder, which has the same keys. Another's file lists nothing.
std::string format_servers(const KnownServers& servers, const std::string& cluster);
KnownServers parse_servers(std::string_view text, const std::string& cluster);

// Brings a removed device's servers the policy, until each has heard of the removal. `has_heard`: the one at
// the port has.
Task<> dismiss(const control::ManagerPort& port, bool has_heard, const control::Policy& policy,
               KnownServers& known);

class FormerServers {
 public:
  // `present` is the latest poll of the port. It keeps that device's entries in `known` up to date.
  FormerServers(control::ManagerPort& port, const control::Heads& present, const control::Policy& policy,
                Signal& policy_due, KnownServers& known);

  // Call it when the server at the present address answers.
  void note_present();
  // Whether that server, at the present address, must go on waiting though the policy does not say so: its
  // name would not tell it from a former one.
  bool doubts(const control::Heads& server) const;
  std::string problem() const;  // empty if there is none

 private:
  struct Sighting {
    std::string address;
    DeviceId id{};  // 0 if nothing answered
    bool serves = false;
    bool operator==(const Sighting&) const = default;
  };

  bool is_named_as(const Sighting& former, const control::Heads& server) const;
  Task<> watch();
  KnownServers former() const;

  control::ManagerPort& port_;
  const DeviceIndex device_;
  const control::Heads& present_;
  const control::Policy& policy_;
  Signal& policy_due_;
  KnownServers& known_;
  std::optional<std::vector<Sighting>> seen_;  // at the last look
  Task<> watching_;
};

}  // namespace tenure::manager
