#include "tools/cli/attached.h"

#include <fmt/core.h>

#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

// Empty if nothing is.
std::string what_is_missing(const cluster::Config& config, const control::PoolStatus& status) {
  for (const unsigned device : in_pool(config.devices)) {
    const control::Heads& heads = status.devices[device].heads;
    if (!heads.ok()) return fmt::format("device {} does not answer", device);
    if (heads.header.admitting == 0) return fmt::format("no manager has given device {} the policy", device);
    for (const cluster::HostConfig& host : config.hosts) {
      if (status.policy.bans(host.head) || heads.of(host.head).tenancy.is_live()) continue;
      return fmt::format("{} is not attached to device {}", describe(host), device);
    }
  }
  return "";
}

}  // namespace

Task<> until_attached(Runtime& runtime, cluster::Config config, Duration patience) {
  control::PoolView view(runtime, config, config.managers_key());
  const Instant deadline = runtime.now() + patience;
  for (;;) {
    const control::PoolStatus status = co_await view.pool.status();
    if (!status.policy.pool.fits(config.devices.size())) {
      throw std::runtime_error(
          fmt::format("the pool has had {} devices, and cluster.toml lists {}: put back each [[device]] that "
                      "was deleted, with `removed = true`",
                      status.policy.pool.split.value(), config.devices.size()));
    }
    const std::string missing = what_is_missing(config, status);
    if (missing.empty()) co_return;
    if (runtime.now() >= deadline) {
      throw std::runtime_error(fmt::format("after {} s, {}; see the daemons' output in {}", patience / 1s,
                                           missing, (config.dir / "logs").string()));
    }
    co_await sleep(runtime, 20ms);
  }
}

}  // namespace tenure::cli
