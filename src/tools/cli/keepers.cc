#include "tools/cli/keepers.h"

#include <fmt/format.h>

#include "control/pool/within.h"
#include "core/config/keeper_file.h"
#include "tenure/cache.h"

namespace tenure::cli {
namespace {

Task<Reply> arrival_of(Future<Reply> reply) {
  Reply arrived = co_await reply;
  co_return arrived;
}

std::string label_of(const cluster::Config& config, Head head) {
  const auto host = std::ranges::find(config.hosts, head, &cluster::HostConfig::head);
  return host == config.hosts.end() ? fmt::format("head {}", raw(head)) : describe(*host);
}

// For a pool whose devices show no roll: the hosts whose keepers run, and have stored a report.
std::set<Head> heads_with_keepers(const control::PoolStatus& status, const std::set<Head>& reporting) {
  std::set<Head> heads;
  for (const control::DeviceStatus& device : status.devices) {
    for (const control::WorkerStatus& worker : device.workers) {
      if (worker.name == kCacheKeeperName && reporting.contains(worker.head)) heads.insert(worker.head);
    }
  }
  return heads;
}

}  // namespace

void check_name(const std::string& name) {
  if (name.size() <= kMaxCacheKeyBytes) return;
  throw std::invalid_argument(
      fmt::format("a namespace's name has at most {} bytes, not {}", kMaxCacheKeyBytes, name.size()));
}

Reply await_reply(Console& console, Future<Reply> reply, Duration timeout) {
  return console.loop.run(control::within(console.loop, timeout, arrival_of(std::move(reply))))
      .value_or(Reply());
}

std::optional<std::set<Head>> heads_on_rolls(Console& console, const control::PoolStatus& status,
                                             Duration timeout) {
  if (!status.unreached.empty()) return std::nullopt;
  std::set<Head> heads;
  for (size_t device = 0; device < status.devices.size(); ++device) {
    if (!status.devices[device].heads.ok()) continue;  // it has been removed
    control::ManagerPort& port = console.pool.port(DeviceIndex{} + device);
    if (!port.reader.features().has(Feature::kShownRoll)) return std::nullopt;
    const Reply reply =
        await_reply(console, port.reader.load(port.layout.keepers.start, sizeof(KeeperRoll)), timeout);
    if (!reply.ok()) return std::nullopt;
    const auto roll = read_as<KeeperRoll>(reply.payload);
    for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
      if ((roll[raw(head) / 64] >> raw(head) % 64 & 1) != 0) heads.insert(head);
    }
  }
  return heads;
}

// The roll is loaded first. A keeper that joins it later loads the rules before it takes a value.
std::string obstacle_to_rules(Console& console, const control::PoolStatus& status, Duration timeout) {
  const auto silence_of = [](size_t device) {
    return fmt::format("device {} does not say who follows them", device);
  };
  if (!status.unreached.empty()) return silence_of(raw(status.unreached[0].device));
  const std::optional<std::set<Head>> enrolled = heads_on_rolls(console, status, timeout);
  std::set<Head> reporting;
  std::set<Head> following;
  bool has_old_device = false;
  for (size_t device = 0; device < status.devices.size(); ++device) {
    if (!status.devices[device].heads.ok()) continue;
    control::ManagerPort& port = console.pool.port(DeviceIndex{} + device);
    std::vector<Range> ranges;
    for (size_t head = 0; head < kMaxHeads; ++head)
      ranges.push_back({port.layout.stakes.at(head), sizeof(StakesFront)});
    const Reply reply = await_reply(console, port.reader.load(ranges), timeout);
    if (!reply.ok()) return silence_of(device);
    has_old_device |= !port.reader.features().has(Feature::kShownRoll);
    for (Head head{}; const StakesFront& front : read_all<StakesFront>(reply.payload)) {
      if (front.at != DeviceTime()) reporting.insert(head);
      if (front.version >= status.policy.rules_version()) following.insert(head);
      head = head + 1;
    }
  }
  if (!enrolled && !has_old_device) return "not every device says which keepers must follow them";
  std::vector<std::string> lagging;
  for (const Head head : enrolled ? *enrolled : heads_with_keepers(status, reporting)) {
    if (!following.contains(head)) lagging.push_back(label_of(console.config, head));
  }
  if (lagging.empty()) return "";
  return fmt::format("they do not yet hold on {}, whose keeper is stopped, paused or cut off",
                     fmt::join(lagging, ", "));
}

}  // namespace tenure::cli
