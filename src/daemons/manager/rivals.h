// Sees to it that a device has one server, when its address has changed and the old one still answers.
//
// New memory is not admitted while the old serves, so a wrong address costs no claim. If it was admitted all
// the same, as when the old server was out of reach, the one at the earlier address is shut. For that, a
// manager ranks its address above those that it had before. One that missed the move cannot rank the old one
// as high. A former server that goes on serving gets the bans.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::manager {

// One that a manager has used for a device.
struct KnownServer {
  DeviceIndex device{};
  std::string address;
  BlockCount blocks = 0;
  uint64_t rank = 0;
  bool operator==(const KnownServer&) const = default;
};
using KnownServers = std::vector<KnownServer>;  // oldest first

// The file on a manager's disk. Parsing throws std::exception.
// `cluster` tells a cluster from a copy of its folder, which has the same keys. Another's file lists nothing.
std::string format_servers(const KnownServers& servers, const std::string& cluster);
KnownServers parse_servers(std::string_view text, const std::string& cluster);

class Rivals {
 public:
  // `present` is the latest poll of the port. It keeps that device's entries in `known` up to date.
  Rivals(control::ManagerPort& port, const control::Heads& present, const control::Policy& policy,
         KnownServers& known);

  const std::string& problem() const { return problem_; }  // empty if there is none

 private:
  Task<> watch();
  uint64_t own_rank();  // of the port's address
  void note_present();
  // Once no former server prevails. Returns the problem, if any.
  Task<std::string> rank_present();
  KnownServers::iterator present_entry();
  KnownServers former() const;
  // Whether that server is the one that serves, in place of the port's.
  Task<bool> prevails(KnownServer server, const control::ManagerPort& other);

  control::ManagerPort& port_;
  const DeviceIndex device_;
  const control::Heads& present_;
  const control::Policy& policy_;
  KnownServers& known_;
  std::string problem_;
  Task<> watching_;
};

}  // namespace tenure::manager
