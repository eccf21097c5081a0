// `tenure cache`: runs the keeper of a host's cache.
#include "client/cache/keeper.h"
#include "core/config/runtime_folder.h"
#include "tools/cli/daemon_output.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

struct Flags {
  std::optional<std::string> host;
  std::string socket;
  bool on_demand = false;
};

int run(const Common& common, const Flags& flags) {
  const cluster::AgentSocket socket =
      flags.host ? cluster::AgentSocket{cluster::load_config(common.dir).host(*flags.host).socket,
                                        cluster::accounts_of(common.dir)}
                 : cluster::find_agent_socket(flags.socket, "", std::nullopt);
  if (!flags.on_demand) log_without_waiting();  // one on demand writes to a file
  cache::run_keeper(socket, flags.on_demand);
  return 0;
}

const Command kCache("cache", "Run the keeper of a host's cache", run, [](CLI::App& app, Flags& flags) {
  CLI::Option* host = add_text(app, "--head", flags.host, "The host's head or name")->type_name("HOST");
  app.add_option("--socket", flags.socket, "The agent's socket (default: this host's)")
      ->type_name("PATH")
      ->excludes(host);
  app.add_flag("--on-demand", flags.on_demand,
               "Detach, end when empty and unused, and make way for a service");
});

}  // namespace
}  // namespace tenure::cli
