// The processes that `tenure up` runs, as it publishes them for `status` and `down`.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "core/config/config.h"

namespace tenure::cluster {

enum class Kind : uint8_t { kSupervisor, kDevice, kManager, kAgent };

struct DaemonId {
  Kind kind{};
  unsigned index = 0;  // of an agent: its head
  auto operator<=>(const DaemonId&) const = default;
};

// A pid alone could by now be another process's.
struct Process {
  pid_t pid = 0;
  uint64_t started = 0;  // when, in clock ticks from 1; 0 if there was no such process

  static Process of(pid_t pid);
  bool alive() const;
};

struct Pids {
  std::map<DaemonId, Process> processes;

  // Each is empty unless `up` started that daemon on this machine, and it is running.
  std::optional<pid_t> device(unsigned index) const { return find({Kind::kDevice, index}); }
  std::optional<pid_t> manager(unsigned index) const { return find({Kind::kManager, index}); }
  std::optional<pid_t> agent(Head head) const { return find({Kind::kAgent, raw(head)}); }
  std::optional<pid_t> supervisor() const { return find({Kind::kSupervisor}); }
  std::optional<pid_t> find(DaemonId daemon) const;
};

// `dir` is the cluster's folder.
Pids read_pids(const Path& dir);
Pids read_pids_in(const Path& runtime, const Accounts& accounts);  // of whichever cluster has that folder
bool write_spare_pids(const Path& dir, const Pids& pids);          // false if it cannot
void publish_pids(const Path& runtime, const Pids& pids, bool has_spare);
bool are_pids_published(const Path& dir);  // false once the runtime folder has been removed
void remove_spare_pids(const Path& dir);   // the copy in the cluster's folder

}  // namespace tenure::cluster
