#include "control/summary.h"

#include <fmt/core.h>

namespace tenure::control {
namespace {

using Json = nlohmann::json;

// A slot has one worker on all devices, except while it changes hands, or its head changes machines.
auto workers_by_head(const PoolStatus& pool) {
  std::map<Head, std::map<std::pair<Slot, std::string>, Json>> heads;
  for (const DeviceStatus& device : pool.devices) {
    for (const WorkerStatus& worker : device.workers) {
      Json& entry = heads[worker.head][{worker.slot, worker.name}];
      const BlockCount blocks =
          (entry.is_null() ? 0 : entry["blocks"].get<BlockCount>()) + worker.record.owned;
      if (entry.is_null() || worker.record.tenancy.is_live()) {
        entry = {{"slot", worker.slot},
                 {"name", worker.name},
                 {"version", worker.version},
                 {"state", worker.record.tenancy.is_live() ? "live" : "gone"}};
      }
      entry["blocks"] = blocks;
    }
  }
  return heads;
}

Json summarize_host(Head head, const PoolStatus& pool) {
  Json incarnations = Json::array();
  HeadRecord sum{};
  size_t live = 0;
  bool in_grace = false;
  for (const DeviceStatus& device : pool.devices) {
    const HeadRecord record = device.heads.of(head);
    incarnations.push_back(device.heads.ok() ? Json(record.tenancy.number()) : Json());
    live += record.tenancy.is_live() ? 1 : 0;
    in_grace |= record.tenancy.is_live() && record.grace_until > device.heads.now;
    sum.owned += record.owned;
    sum.offered += record.offered;
    sum.stale += record.stale;
    if (record.fenced_at > sum.fenced_at) {
      std::tie(sum.fenced_at, sum.cause) = std::tie(record.fenced_at, record.cause);
    }
  }

  const auto found = pool.policy.heads.find(head);
  const HeadPolicy policy = found == pool.policy.heads.end() ? HeadPolicy() : found->second;
  const size_t reached = pool.devices.size() - pool.unreached.size();
  const bool was_fenced = sum.fenced_at != DeviceTime();
  std::string_view state = was_fenced ? "fenced" : "absent";
  if (live != 0) state = live == reached ? "live" : "partial";
  if (policy.banned.value() != 0) state = "banned";
  if (reached == 0) state = "unknown";
  return {{"head", head},
          {"incarnation", incarnations[0]},
          {"incarnations", incarnations},
          {"state", state},
          {"blocks", sum.owned},
          {"offered", sum.offered},
          {"awaiting_sweep", sum.stale},
          {"quota", or_null(policy.limit())},
          {"in_grace", in_grace},
          {"last_fence", was_fenced ? Json(name_of(static_cast<FenceCause>(sum.cause))) : Json()}};
}

Json summarize_device(size_t index, const cluster::DeviceConfig& config, const Heads& heads) {
  Json device = {{"index", index}, {"address", config.address}, {"total", config.blocks}};
  if (heads.ok()) {
    device.update({{"state", heads.header.admitting != 0 ? "serving" : "new"},
                   {"id", fmt::format("{:016x}", raw(heads.id))},
                   {"free", heads.header.free},
                   {"rejections", heads.header.rejections}});
  } else {
    device.update({{"state", "unreachable"}, {"why", name_of(heads.status)}});
  }
  return device;
}

}  // namespace

Json summarize(const cluster::Config& config, const PoolStatus& pool) {
  std::map<Head, Json> names;
  for (const cluster::HostConfig& host : config.hosts) names[host.head] = host.name;
  Json devices = Json::array();
  for (const DeviceStatus& device : pool.devices) {
    devices.push_back(summarize_device(devices.size(), config.devices[devices.size()], device.heads));
    // A head that cluster.toml lacks is shown for as long as it matters.
    for (size_t head = 0; head < device.heads.records.size(); ++head) {
      const HeadRecord& record = device.heads.records[head];
      if (record.tenancy.is_live() || record.stale != 0) names.try_emplace(static_cast<Head>(head));
    }
  }

  auto workers = workers_by_head(pool);
  Json hosts = Json::array();
  for (const auto& [head, name] : names) {
    Json& host = hosts.emplace_back(summarize_host(head, pool));
    host["name"] = name;
    host["workers"] = Json::array();
    for (const auto& [key, worker] : workers[head]) host["workers"].push_back(worker);
  }
  Json managers = Json::array();
  for (size_t index = 0; index < config.managers.size(); ++index) managers.push_back({{"index", index}});
  Json unreachable = Json::array();
  for (const Unreached& device : pool.unreached) unreachable.push_back(device.device);

  return {{"total", pool.total},
          {"free", pool.free},
          {"owned", pool.owned},
          {"offered", pool.offered},
          {"awaiting_sweep", pool.stale},
          {"silence_s", pool.policy.pool.silence() / 1.0s},
          {"suspended_s", pool.suspension() / 1.0s},
          {"hosts", std::move(hosts)},
          {"devices", std::move(devices)},
          {"managers", std::move(managers)},
          {"unreachable", std::move(unreachable)}};
}

}  // namespace tenure::control
