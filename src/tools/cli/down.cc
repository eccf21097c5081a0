// `tenure down`: ends what `tenure up` started.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "core/config/config_file.h"
#include "core/config/runtime_folder.h"
#include "tools/cli/command.h"
#include "tools/cli/options.h"
#include "tools/supervisor/supervisor.h"

namespace tenure::cli {
namespace {

constexpr Duration kLockPatience = 20s;

// A running cluster must be stoppable even when its cluster.toml has been spoilt or removed.
cluster::Config what_is_known(const cluster::Path& dir) {
  try {
    return cluster::load_config(dir);
  } catch (const std::exception&) {
    if (!exists(cluster::default_runtime_folder(dir)) && cluster::read_pids(dir).processes.empty()) throw;
    return {.dir = dir};
  }
}

int free_retired(const Common& common, unsigned index) {
  const cluster::Config config = cluster::load_config(common.dir);
  if (index >= config.devices.size() || !config.devices[index].removed) {
    throw std::invalid_argument(
        fmt::format("{} does not say that device {} has been removed: run `tenure device remove`, and copy "
                    "the new file here",
                    (config.dir / cluster::kConfigFile).string(), index));
  }
  const bool freed = cluster::release_retired_memory(config, index);
  report(common, {{"dir", config.dir}, {"index", index}, {"freed", freed}},
         fmt::format("Device {} {}.", index, freed ? "has given its memory back" : "has no memory here"));
  return 0;
}

int down(const Common& common, const std::optional<unsigned>& retired) {
  if (retired) return free_retired(common, *retired);
  const cluster::Config config = what_is_known(cluster::canonical_folder(common.dir));
  // An `up` that began meanwhile would lose its memory under it. A folder that is gone has no lock.
  const cluster::Path lock_file = config.dir / supervisor::kLockFile;
  const Fd lock(open(lock_file.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));  // NFS locks no other
  bool running = false;
  const auto is_stopped = [&] {
    const bool is_locked = !lock || lock_within(0s, lock, LOCK_EX, lock_file);
    running |= supervisor::stop_all(config.dir) > 0;
    return is_locked;
  };
  if (!is_stopped() && !poll_until(kLockPatience, 20ms, is_stopped)) {
    throw std::runtime_error(
        fmt::format("another command holds {}; no memory was freed", lock_file.string()));
  }
  try {
    // These hold no claim, so they need not wait for what still runs beside them.
    for (unsigned index = 0; index < config.devices.size(); ++index) {
      if (config.devices[index].removed) cluster::release_retired_memory(config, index);
    }
    cluster::release_memory(config);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format(
        "{}. The daemons of `up` have stopped, but not all memory may be free; run the command again",
        error.what()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "{}. Once that has stopped, `down` ends every claim on this folder's devices and hosts. To free only "
        "the memory of a removed device, use --device",
        error.what()));
  }
  report(common, {{"dir", config.dir}, {"was_running", running}},
         fmt::format("The cluster in {} {}.", config.dir.string(), running ? "is down" : "was not running"));
  return 0;
}

const Command kDown("down", "Stop the cluster that `tenure up` started, and give its memory back", down,
                    [](CLI::App& app, auto& retired) {
                      add_count(app, "--device", retired, "Only free the memory of this removed device");
                    });

}  // namespace
}  // namespace tenure::cli
