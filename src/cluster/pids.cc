#include "cluster/pids.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/system.h"
#include "cluster/config_file.h"
#include "cluster/runtime_folder.h"

namespace tenure::cluster {
namespace {

// On tmpfs, so that a boot clears it, and under a name that `down` can tell with cluster.toml gone.
Path pids_file(const Path& dir) { return default_runtime_folder(canonical_folder(dir)) / "pids"; }

}  // namespace

Process Process::of(pid_t pid) {
  constexpr int kStateField = 3;  // of proc_pid_stat(5)
  constexpr int kStartField = 22;
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), stat, '\0');
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string state;
  std::string skipped;
  Process process{.pid = pid};
  fields >> state;
  for (int field = kStateField + 1; field < kStartField; ++field) fields >> skipped;
  if (state != "Z") fields >> process.started;
  return process;
}

bool Process::alive() const { return started != 0 && of(pid).started == started; }

std::optional<pid_t> Pids::find(Daemon daemon) const {
  const auto found = processes.find(daemon);
  if (found == processes.end() || !found->second.alive()) return std::nullopt;
  return found->second.pid;
}

Pids read_pids(const Path& dir) {
  std::ifstream file(pids_file(dir));
  Pids pids;
  unsigned kind = 0;
  unsigned index = 0;
  Process process;
  while (file >> kind >> index >> process.pid >> process.started) {
    pids.processes[{static_cast<Kind>(kind), index}] = process;
  }
  return pids;
}

void publish_pids(const Path& dir, const Pids& pids) {
  std::string text;
  for (const auto& [daemon, process] : pids.processes) {
    text += fmt::format("{} {} {} {}\n", raw(daemon.kind), daemon.index, process.pid, process.started);
  }
  replace_file(pids_file(dir), text);
}

}  // namespace tenure::cluster
