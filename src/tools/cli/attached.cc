#include "tools/cli/attached.h"

#include <fmt/core.h>

#include <functional>
#include <map>

#include "device/memory/memory.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

// When each device's memory was first seen, by its own clock.
using FirstSeen = std::map<DeviceId, DeviceTime>;

// A host stays live for a while without its agent, and its workers may beat for it, though only with a grace.
bool has_agent(const HeadRecord& record, DeviceTime since) {
  return record.tenancy.is_live() && record.heard_at > since && record.grace_until == DeviceTime();
}

// Empty if nothing is.
std::string what_is_missing(const cluster::Config& config, const control::PoolStatus& status,
                            FirstSeen& seen) {
  for (const auto& device : status.devices) seen.try_emplace(device.heads.id, device.heads.now);
  for (const unsigned device : in_pool(config.devices)) {
    // As after an interrupted `device remove`. Agents have given it up.
    if (status.policy.devices.at(device).duty.value() == raw(control::Duty::kRemoved)) continue;
    const control::Heads& heads = status.devices[device].heads;
    if (!heads.ok()) return fmt::format("device {} does not answer", device);
    if (obstacle_in(heads.header) != Status::kOk)
      return fmt::format("no manager has given device {} the policy", device);
    for (const cluster::HostConfig& host : config.hosts) {
      if (status.policy.bans(host.head) || has_agent(heads.of(host.head), seen.at(heads.id))) continue;
      // As after an interrupted `host replace`, which can be repeated only on a running pool.
      if (is_revoked(config, host.head, status.policy)) continue;
      return fmt::format("{} is not attached to device {}", describe(host), device);
    }
  }
  return "";
}

std::string which_device_is_missing(const cluster::Config& config, const control::PoolStatus& status) {
  for (const unsigned index : in_pool(config.devices)) {
    const cluster::DeviceConfig& device = config.devices[index];
    const control::Heads& heads = status.devices[index].heads;
    if (!heads.ok()) return fmt::format("device {} does not answer", index);
    if (is_own(device, heads)) continue;
    throw std::runtime_error(fmt::format(
        "device {} of this pool already runs at {}, and `tenure up` did not start it from this folder", index,
        device.address));
  }
  return "";
}

using Missing = std::function<std::string(const cluster::Config&, const control::PoolStatus&)>;

Task<> until_none_is(Missing find_missing, Runtime& runtime, cluster::Config config, Duration patience) {
  control::PoolView view(runtime, config, config.managers_key());
  const Instant deadline = runtime.now() + patience;
  for (;;) {
    const control::PoolStatus status = co_await view.pool.servers();
    if (!status.policy.pool.fits(config.devices.size())) {
      throw std::runtime_error(
          fmt::format("the pool has had {} devices, and cluster.toml lists {}: put back each [[device]] that "
                      "was deleted, with `removed = true`",
                      status.policy.pool.split.value(), config.devices.size()));
    }
    const std::string missing = find_missing(config, status);
    // An address was edited while the cluster was down. Its memory has one path, so no other server has any.
    std::bitset<kMaxDevices> readdressed;
    for (const unsigned device : in_pool(config.devices)) {
      const control::Heads& heads = status.devices[device].heads;
      readdressed[device] =
          obstacle_in(heads.header) == Status::kUnnamed && is_own(config.devices[device], heads);
    }
    if (readdressed.any() && !missing.empty()) co_await view.pool.name_servers(readdressed, 1s);
    if (missing.empty()) co_return;
    if (runtime.now() >= deadline) {
      throw std::runtime_error(fmt::format("after {} s, {}; see the daemons' output in {}", patience / 1s,
                                           missing, (config.dir / "logs").string()));
    }
    co_await sleep(runtime, 20ms);
  }
}

}  // namespace

bool is_own(const cluster::DeviceConfig& device, const control::Heads& heads) {
  return heads.id == device::kept_id(device.memory);
}

Task<> until_own_devices_answer(Runtime& runtime, cluster::Config config, Duration patience) {
  return until_none_is(which_device_is_missing, runtime, std::move(config), patience);
}

Task<> until_attached(Runtime& runtime, cluster::Config config, Duration patience) {
  Missing find_missing = [seen = FirstSeen()](const auto& wanted, const auto& status) mutable {
    return what_is_missing(wanted, status, seen);
  };
  return until_none_is(std::move(find_missing), runtime, std::move(config), patience);
}

}  // namespace tenure::cli
