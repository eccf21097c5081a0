#include "core/config/pids.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "core/base/system.h"
#include "core/config/config_file.h"
#include "core/config/runtime_folder.h"

namespace tenure::cluster {
namespace {

constexpr std::string_view kFormat = "tenure-pids-1";
constexpr std::string_view kPidsFile = "pids";
constexpr std::string_view kSparePrefix = ".pids-";

// On tmpfs, so that a boot clears it, and under a name that `down` can tell with cluster.toml gone.
Path pids_file(const Path& dir) { return default_runtime_folder(canonical_folder(dir)) / kPidsFile; }

// A logout can empty /dev/shm under a running cluster, so the cluster's folder has the list as well. Its name
// ties it to this boot and this very folder: a copy of the folder must not stop the original's daemons.
Path spare_file(const Path& dir) {
  struct stat folder {};
  stat(dir.c_str(), &folder);
  return dir / fmt::format("{}{}-{}-{}", kSparePrefix, boot_id().substr(0, 8), folder.st_dev, folder.st_ino);
}

std::string format_pids(const Pids& pids) {
  std::string text = fmt::format("{}\n", kFormat);
  for (const auto& [daemon, process] : pids.processes) {
    text += fmt::format("{} {} {} {}\n", raw(daemon.kind), daemon.index, process.pid, process.started);
  }
  return text;
}

Pids parse_pids(const std::optional<std::string>& text, const Path& name) {
  std::istringstream file(text.value_or(""));
  if (std::string format; file >> format && format != kFormat) {
    throw std::runtime_error(
        fmt::format("{} is not in the format {}: stop the cluster with the version that started it",
                    name.string(), kFormat));
  }
  Pids pids;
  unsigned kind = 0;
  unsigned index = 0;
  Process process;
  while (file >> kind >> index >> process.pid >> process.started) {
    pids.processes[{static_cast<Kind>(kind), index}] = process;
  }
  return pids;
}

}  // namespace

Process Process::of(pid_t pid) {
  // Fields of proc_pid_stat(5), counted from the one after the program's name.
  constexpr size_t kState = 0;
  constexpr size_t kThreads = 17;
  constexpr size_t kStart = 19;
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), stat, '\0');
  std::istringstream words(stat.substr(stat.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>{words}, {});
  // A zombie holds its files and locks until its last thread has gone.
  const bool gone = fields.size() <= kStart || (fields[kState] == "Z" && std::stoi(fields[kThreads]) <= 1);
  return {pid, gone ? 0 : std::stoull(fields[kStart]) + 1};
}

bool Process::alive() const { return started != 0 && of(pid).started == started; }

std::optional<pid_t> Pids::find(DaemonId daemon) const {
  const auto found = processes.find(daemon);
  if (found == processes.end() || !found->second.alive()) return std::nullopt;
  return found->second.pid;
}

Pids read_pids(const Path& dir) {
  const Accounts accounts = accounts_of(dir);
  const std::optional<std::string> text = accounts.read(pids_file(dir));
  return parse_pids(text ? text : accounts.read(spare_file(canonical_folder(dir))), pids_file(dir));
}

Pids read_pids_in(const Path& runtime, const Accounts& accounts) {
  return parse_pids(accounts.read(runtime / kPidsFile), runtime / kPidsFile);
}

// Not synced, because a slow disk must not hold up a restart, and the list means nothing after a boot.
bool write_spare_pids(const Path& dir, const Pids& pids) try {
  const Path draft = dir / fmt::format("{}new", kSparePrefix);
  write_all(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC), format_pids(pids), draft);
  rename(draft, spare_file(dir));
  return true;
} catch (const std::system_error&) {
  return false;
}

// Either list will do, so the cluster runs on with a full disk or with a full tmpfs.
void publish_pids(const Path& runtime, const Pids& pids, bool has_spare) {
  try {
    replace_file(runtime / kPidsFile, format_pids(pids));
  } catch (const std::system_error&) {
    if (!has_spare) throw;
    remove(runtime / kPidsFile);  // readers would prefer it, and it is out of date
  }
}

bool are_pids_published(const Path& dir) { return exists(pids_file(dir)); }

void remove_spare_pids(const Path& dir) {
  std::error_code harmless;
  for (const Path& file : std::filesystem::directory_iterator(dir, harmless)) {
    if (file.filename().string().starts_with(kSparePrefix)) remove(file, harmless);
  }
}

}  // namespace tenure::cluster
