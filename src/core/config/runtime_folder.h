// What a cluster keeps on tmpfs: its memory, its sockets, and its claim to some loopback ports.
#pragma once

#include <set>

#include "core/base/system.h"
#include "core/config/config.h"

namespace tenure::cluster {

// "/dev/shm/tenure-HASH": short enough for sockets, however long `dir` is. REQUIRES: `dir` is canonical.
Path default_runtime_folder(const Path& dir);

// Those that own the cluster's folder, or have started its daemons there.
Accounts accounts_of(const Path& dir);

// From now until release_memory, the cluster's folder keeps its default runtime folder wherever it is moved.
// REQUIRES: that exists, and `dir` is canonical.
void tie_runtime_folder(const Path& dir, const Path& runtime);

// A move to another file system is a copy and a removal, so whoever finds the folder has to tell a running
// `up` where it went. With no `up`, the first daemon to start settles that, since `dir` may be a mere backup.
void report_move(const Path& dir);
// The cluster's folder, as one of `accounts` last reported it. Empty if none did.
Path home_of(const Path& runtime, const Accounts& accounts);

// Whether a cluster that keeps its files there has a process or a memory, and so may have claims.
bool is_in_use(const Path& runtime);

// Lets own_memories_on_machine find that device's memory wherever it is, if /dev/shm can be written.
// `runtime` is the default runtime folder, which `config.dir` no longer names once it has been moved.
void list_memory(const Config& config, unsigned index, const std::filesystem::path& runtime);

struct ListedMemory {
  Path runtime;  // the default runtime folder that has the file, or names it
  Path file;
};
// Those of this account's clusters. A file may be named more than once.
std::vector<ListedMemory> own_memories_on_machine();

// For `up`. Throws if the daemons that it would start could take the place of others than its own: those of
// the cluster that the folder was copied from, of one that was moved away from it, or any started by hand.
void refuse_to_displace(const Config& config);

// Frees the memory of a device that has been removed from the pool. Returns whether there was any.
// Throws if that device still runs.
bool release_retired_memory(const Config& config, unsigned index);

// The ports that a cluster has reserved in this file.
std::set<unsigned> read_ports(const Path& file);

// Hands out loopback ports. While one exists, others on this machine wait for it.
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
