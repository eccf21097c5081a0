// What a cluster keeps on tmpfs: its memory, its sockets, and its claim to some loopback ports.
#pragma once

#include <set>

#include "core/base/system.h"
#include "core/config/config.h"

namespace tenure::cluster {

// "/dev/shm/tenure-HASH": short enough for sockets, however long `dir` is. REQUIRES: `dir` is canonical.
Path default_runtime_folder(const Path& dir);

// From now until release_memory, the cluster's folder keeps its default runtime folder wherever it is moved.
// REQUIRES: that exists, and `dir` is canonical.
void tie_runtime_folder(const Path& dir, const Path& runtime);

// The ports that a cluster has reserved in this file.
std::set<unsigned> read_ports(const Path& file);

// Hands out loopback ports. While one exists, no other can be made on this machine.
class PortPicker {
 public:
  PortPicker();

  // "127.0.0.1:PORT", unused now, outside the range of outgoing connections, and reserved by no cluster.
  std::string pick();

  // Keeps later pickers off the cluster's ports, even while its daemons are down, until release_memory.
  void reserve(const Config& config);

 private:
  Fd lock_;
  std::set<unsigned> taken_;
};

}  // namespace tenure::cluster
