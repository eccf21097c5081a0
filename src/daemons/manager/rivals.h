// Sees to it that a device has one server, when its address has changed and the old one still answers.
//
// New memory is not admitted while the old serves, so a wrong address costs no claim. If it was admitted all
// the same, as when the old server was out of reach, the memory that was admitted first is shut.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::manager {

// One that a manager has seen admit hosts.
struct KnownServer {
  DeviceIndex device{};
  std::string address;
  BlockCount blocks = 0;
  DeviceId memory{};
  bool operator==(const KnownServer&) const = default;
};
using KnownServers = std::vector<KnownServer>;  // oldest first

// The file on a manager's disk. Parsing throws std::exception.
std::string format_servers(const KnownServers& servers);
KnownServers parse_servers(std::string_view text);

class Rivals {
 public:
  // `present` is the latest poll of the port. It keeps that device's entries in `known` up to date.
  Rivals(control::ManagerPort& port, const control::Heads& present, KnownServers& known);

  const std::string& problem() const { return problem_; }  // empty if there is none

 private:
  Task<> watch();
  void note_present();
  KnownServers former() const;
  // Whether that server is the one that serves, in place of the port's.
  Task<bool> prevails(KnownServer server);

  control::ManagerPort& port_;
  const DeviceIndex device_;
  const control::Heads& present_;
  KnownServers& known_;
  std::string problem_;
  Task<> watching_;
};

}  // namespace tenure::manager
