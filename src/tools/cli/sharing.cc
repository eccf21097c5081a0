// `tenure host share` and `tenure host unshare`.
#include <fmt/format.h>

#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

// What still keeps the pool's health from being good, or a device from admitting the host.
std::string next_steps(Console& console, const cluster::HostConfig& host) {
  std::string steps;
  if (host.ends_membership) steps += " Take its `share_cache = false` out of every cluster.toml.";
  for (const unsigned device : cluster::in_pool(console.config.devices)) {
    if (console.pool.port(DeviceIndex{} + device).reader.features().has(Feature::kCommandedMembers)) continue;
    steps +=
        fmt::format(" Until device {} is upgraded, its own cluster.toml must have the host too.", device);
  }
  return steps;
}

int set_member(bool is_member, const Common& common, const ChangeOptions& options) {
  Console console(common);
  const cluster::HostConfig& host = console.config.host(options.host);
  const control::ChangeOutcome outcome =
      console.loop.run(console.pool.set_member(host.head, host.holder, is_member, options.timeout));
  return conclude(common, outcome,
                  fmt::format("{} is {} member of the pool-wide cache.{}", describe(host),
                              is_member ? "a" : "no", is_member ? next_steps(console, host) : ""),
                  {{"head", host.head}, {"name", host.name}});
}

int share(const Common& common, const ChangeOptions& options) { return set_member(true, common, options); }
int unshare(const Common& common, const ChangeOptions& options) { return set_member(false, common, options); }

void declare(CLI::App& app, ChangeOptions& options) {
  app.add_option("HOST", options.host, "Its name or head")->required();
  options.add_timeout(app);
}

const Command kShare("host share", "Make a host a member of the pool-wide cache", share, declare);
const Command kUnshare("host unshare", "End a host's membership of the pool-wide cache", unshare, declare);

}  // namespace
}  // namespace tenure::cli
