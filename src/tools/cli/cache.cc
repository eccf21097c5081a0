// `tenure cache`: runs the keeper of a host's cache.
#include "client/cache/keeper.h"
#include "core/config/config.h"
#include "tenure/tenure.h"
#include "tools/cli/command.h"
#include "tools/cli/daemon_output.h"

namespace tenure::cli {
namespace {

struct Flags {
  std::string host, socket;
  bool on_demand = false;
};

const Command kCache("cache", "Run the keeper of a host's cache", [](CLI::App& app) -> Action {
  auto flags = std::make_shared<Flags>();
  CLI::Option* host = app.add_option("--head", flags->host, "The host's head or name")->type_name("HOST");
  app.add_option("--socket", flags->socket, "The agent's socket (default: this host's)")
      ->type_name("PATH")
      ->excludes(host);
  app.add_flag("--on-demand", flags->on_demand,
               "Detach, end when empty and unused, and make way for a service");
  return [flags, host](const Common& common) {
    const std::filesystem::path socket = host->empty()
                                             ? agent_socket({.socket = flags->socket})
                                             : cluster::load_config(common.dir).host(flags->host).socket;
    if (!flags->on_demand) log_without_waiting();  // one on demand writes to a file
    cache::run_keeper(absolute(socket), flags->on_demand);
    return 0;
  };
});

}  // namespace
}  // namespace tenure::cli
