// `tenure agent`: runs a host's agent.
#include "core/config/keys.h"
#include "daemons/agent/daemon.h"
#include "daemons/monitor/monitor.h"
#include "tools/cli/command.h"
#include "tools/cli/daemon_output.h"

namespace tenure::cli {
namespace {

// A host's own folder lists every host, but has the key of one.
Head only_head(const cluster::Config& config) {
  std::vector<Head> heads;
  for (const cluster::HostConfig& host : config.hosts) {
    if (exists(cluster::head_key_file(config.keys, host.head))) heads.push_back(host.head);
  }
  if (heads.size() == 1) return heads[0];
  throw std::invalid_argument(config.keys.string() +
                              (heads.empty() ? " has no host's key; install this machine's"
                                             : " has several hosts' keys; choose one with --head"));
}

const Command kAgent("agent", "Run a host's agent", [](CLI::App& app) -> Action {
  auto host = std::make_shared<std::string>();
  const CLI::Option* given =
      app.add_option("--head", *host, "The host's head or name (default: the one whose key is here)")
          ->type_name("HOST");
  return [host, given](const Common& common) {
    const cluster::Config config = cluster::load_config(common.dir);
    const Head head = given->empty() ? only_head(config) : config.host(*host).head;
    log_without_waiting();
    agent::run_daemon(config, head, [&](net::Loop& loop, const agent::Daemon& daemon) {
      return monitor::monitor_agent(loop, config, head, daemon);
    });
    return 0;
  };
});

}  // namespace
}  // namespace tenure::cli
