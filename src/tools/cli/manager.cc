// `tenure manager`: runs one manager.
#include "daemons/manager/daemon.h"
#include "daemons/monitor/monitor.h"
#include "tools/cli/command.h"
#include "tools/cli/daemon_output.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

int run(const Common& common, const std::optional<unsigned>& index) {
  const cluster::Config config = cluster::load_config(common.dir);
  if (!index && config.managers.size() > 1) {
    throw std::invalid_argument("cluster.toml lists several managers; choose one with --index");
  }
  const unsigned chosen = index.value_or(0);
  log_without_waiting();
  manager::run_daemon(config, chosen, [&](net::Loop& loop, const manager::Manager& manager, auto problem) {
    return monitor::monitor_manager(loop, config, chosen, manager, problem);
  });
  return 0;
}

const Command kManager("manager", "Run one manager", run, [](CLI::App& app, auto& index) {
  add_count(app, "--index", index,
            "Which of the configured managers, counted from 0 (default: the only one)");
});

}  // namespace
}  // namespace tenure::cli
