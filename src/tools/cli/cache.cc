// `tenure cache`, which runs the keeper of a host's cache, and `tenure cache leave|stay`.
#include <fmt/core.h>

#include "client/cache/keeper.h"
#include "client/cache/leave.h"
#include "core/config/runtime_folder.h"
#include "tools/cli/change.h"
#include "tools/cli/daemon_output.h"
#include "tools/cli/drain_costs.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

struct Flags {
  std::optional<std::string> host;
  std::string socket;
  bool on_demand = false;
  Duration within = cache::kUsualTimeToLeave;
  bool stops = false;
};

cluster::AgentSocket socket_of(const Common& common, const Flags& flags) {
  if (!flags.host) return cluster::find_agent_socket(flags.socket, "", std::nullopt);
  return {cluster::load_config(common.dir).host(*flags.host).socket, cluster::accounts_of(common.dir)};
}

int run(const Common& common, const Flags& flags) {
  const cluster::AgentSocket socket = socket_of(common, flags);
  if (!flags.on_demand) log_without_waiting();  // one on demand writes to a file
  const bool is_member = flags.host && cluster::load_config(common.dir).host(*flags.host).share_cache;
  cache::run_keeper(socket, flags.on_demand, is_member);
  return 0;
}

int leave(const Common& common, const Flags& flags) {
  const cluster::AgentSocket socket = socket_of(common, flags);
  cache::Leaving outcome;
  try {
    outcome = cache::leave(socket, flags.within);
  } catch (const std::runtime_error& error) {
    outcome.obstacle = error.what();
  }
  if (flags.stops) cache::dismiss_keeper(socket);
  const bool has_left = outcome.obstacle.empty();
  const DrainCost cost = cost_of_host_drain(outcome.report.value_or(DrainReport()));
  report(common, {{"left", has_left}, {"cache", cost.counts}},
         has_left ? fmt::format("This host has left the cache.{} Its sets fail until it reboots, or until "
                                "`tenure cache stay`.",
                                cost.sentences)
                  : fmt::format("This host has not left the cache.{}", cost.sentences));
  if (!has_left) throw std::runtime_error(outcome.obstacle);
  return 0;
}

int stay(const Common& common, const Flags& flags) {
  const bool was_leaving = cache::stay(socket_of(common, flags));
  report(common, {{"was_leaving", was_leaving}},
         was_leaving ? "This host's cache takes values again." : "This host's cache was not leaving.");
  return 0;
}

void which_host(CLI::App& app, Flags& flags) {
  CLI::Option* host = add_text(app, "--head", flags.host, "The host's head or name")->type_name("HOST");
  app.add_option("--socket", flags.socket, "The agent's socket (default: this host's)")
      ->type_name("PATH")
      ->excludes(host);
}

const Command kCache("cache", "Run the keeper of a host's cache", run, [](CLI::App& app, Flags& flags) {
  which_host(app, flags);
  app.add_flag("--on-demand", flags.on_demand,
               "Detach, end when empty and unused, and make way for a service");
});

const Command kLeave("cache leave", "Pass this host's shared values on to other hosts, and take no more",
                     leave, [](CLI::App& app, Flags& flags) {
                       which_host(app, flags);
                       add_time(app, "--within", flags.within, "How long to wait (default: 30s)");
                       app.add_flag("--then-stop", flags.stops,
                                    "End the keeper afterwards, with whatever it still has");
                     });

const Command kStay("cache stay", "Undo `cache leave`", stay, which_host);

}  // namespace
}  // namespace tenure::cli
