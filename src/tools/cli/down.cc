// `tenure down`: ends what `tenure up` started.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/config/config_file.h"
#include "core/config/runtime_folder.h"
#include "tools/cli/command.h"
#include "tools/cli/options.h"
#include "tools/supervisor/supervisor.h"

namespace tenure::cli {
namespace {

// A running cluster must be stoppable even when its cluster.toml has been spoilt or removed.
cluster::Config what_is_known(const cluster::Path& dir) {
  try {
    return cluster::load_config(dir);
  } catch (const std::exception&) {
    if (!exists(cluster::default_runtime_folder(dir)) && cluster::read_pids(dir).processes.empty()) throw;
    return {.dir = dir};
  }
}

int down(const Common& common) {
  const cluster::Config config = what_is_known(cluster::canonical_folder(common.dir));
  const bool running = supervisor::stop_all(config.dir) > 0;
  cluster::release_memory(config);
  report(common, {{"dir", config.dir}, {"was_running", running}},
         fmt::format("The cluster in {} {}.", config.dir.string(), running ? "is down" : "was not running"));
  return 0;
}

const Command kDown("down", "Stop the cluster that `tenure up` started, and give its memory back", down);

}  // namespace
}  // namespace tenure::cli
