// `tenure agent`: runs a host's agent.
#include "core/config/keys.h"
#include "daemons/agent/daemon.h"
#include "daemons/monitor/monitor.h"
#include "tools/cli/daemon_output.h"
#include "tools/cli/options.h"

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

int run(const Common& common, const std::optional<std::string>& host) {
  const cluster::Config config = cluster::load_config(common.dir);
  const Head head = host ? config.host(*host).head : only_head(config);
  log_without_waiting();
  agent::run_daemon(config, head, [&](net::Loop& loop, const agent::Daemon& daemon) {
    return monitor::monitor_agent(loop, config, head, daemon);
  });
  return 0;
}

const Command kAgent("agent", "Run a host's agent", run, [](CLI::App& app, auto& host) {
  add_text(app, "--head", host, "The host's head or name (default: the one whose key is here)")
      ->type_name("HOST");
});

}  // namespace
}  // namespace tenure::cli
