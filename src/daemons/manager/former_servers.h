// Keeps sending the policy to the addresses that a device had before. A server there that was forced out
// while it ran stops once it hears of that, and one that is still the device's own gets the bans.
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

class FormerServers {
 public:
  // `present` is the latest poll of the port. It keeps that device's entries in `known` up to date.
  FormerServers(control::ManagerPort& port, const control::Heads& present, const control::Policy& policy,
                KnownServers& known);

  const std::string& problem() const { return problem_; }  // empty if there is none

 private:
  Task<> watch();
  void note_present();
  KnownServers former() const;

  control::ManagerPort& port_;
  const DeviceIndex device_;
  const control::Heads& present_;
  const control::Policy& policy_;
  KnownServers& known_;
  std::string problem_;
  Task<> watching_;
};

}  // namespace tenure::manager
