#include "control/pool/summary.h"

#include <fmt/core.h>

#include "control/pool/fair_level.h"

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

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

bool is_banned(const Policy& policy, Head head) {
  const auto found = policy.heads.find(head);
  return found != policy.heads.end() && found->second.banned.value() != 0;
}

// One head, over the devices.
struct HostFacts {
  HeadRecord sum{};
  size_t live = 0;
  uint64_t offers_expired = 0;
  bool in_grace = false;
  bool wants_more = false;
  Duration silence{};          // the longest, where it is live and has no grace
  Duration sweep_wait{};       // the longest
  std::vector<size_t> usable;  // devices that are not known to keep it out

  HostFacts(Head head, const PoolStatus& pool) {
    const bool banned = is_banned(pool.policy, head);
    for (size_t index = 0; index < pool.devices.size(); ++index) {
      const DeviceStatus& device = pool.devices[index];
      const HeadRecord record = device.heads.of(head);
      add(record, device.heads.now);
      const bool missed_ban = banned && device.heads.header.admitting != 0 && !is_banned(device.policy, head);
      if (device.heads.is_unreached() || record.tenancy.in_use() || missed_ban) usable.push_back(index);
    }
  }

  void add(const HeadRecord& record, DeviceTime now) {
    if (record.tenancy.is_live()) {
      ++live;
      in_grace |= record.grace_until > now;
      // A device from before version 0.2.0 does not date the beats.
      if (record.grace_until <= now && record.heard_at != DeviceTime()) {
        silence = std::max(silence, now - record.heard_at);
      }
    }
    if (record.stale != 0) sweep_wait = std::max(sweep_wait, now - record.fenced_at);
    wants_more |= control::wants_more(record, now);
    sum.owned += record.owned;
    sum.offered += record.offered;
    sum.stale += record.stale;
    offers_expired += record.offers_expired;
    if (record.fenced_at > sum.fenced_at) {
      std::tie(sum.fenced_at, sum.cause) = std::tie(record.fenced_at, record.cause);
    }
  }
};

// "banned" and "fenced" promise that the host can write nowhere, so they need every device's word.
std::string_view state_of(const HostFacts& host, bool banned, size_t devices_reached) {
  if (devices_reached == 0) return "unknown";
  if (banned) return host.usable.empty() ? "banned" : "banning";
  if (host.live == devices_reached) return host.silence < kStalledAfter ? "live" : "stalled";
  if (host.live != 0) return "partial";
  if (host.sum.fenced_at == DeviceTime()) return "absent";
  return host.usable.empty() ? "fenced" : "fencing";
}

Json summarize_host(Head head, const PoolStatus& pool, std::span<const DeviceReport> reports) {
  Json incarnations = Json::array();
  for (const DeviceStatus& device : pool.devices) {
    incarnations.push_back(device.heads.ok() ? Json(device.heads.of(head).tenancy.number()) : Json());
  }
  const auto first = std::ranges::find_if_not(pool.devices, &Heads::is_removed, &DeviceStatus::heads);
  const HostFacts facts(head, pool);
  const std::string_view state =
      state_of(facts, is_banned(pool.policy, head),
               std::ranges::count_if(pool.devices, &Heads::ok, &DeviceStatus::heads));
  const bool was_fenced = facts.sum.fenced_at != DeviceTime();
  return {{"head", head},
          {"incarnation", incarnations[first - pool.devices.begin()]},
          {"incarnations", incarnations},
          {"state", state},
          {"pending_on", state == "banning" || state == "fencing" ? Json(facts.usable) : Json::array()},
          {"silent_s", in_seconds(facts.silence)},
          {"problem", text_or_null(last_heard(reports, Role::kAgent, head).problem)},
          {"blocks", facts.sum.owned},
          {"offered", facts.sum.offered},
          {"offers_expired", facts.offers_expired},
          {"awaiting_sweep", facts.sum.stale},
          {"sweep_wait_s", in_seconds(facts.sweep_wait)},
          {"quota", or_null(pool.policy.limit(head))},
          {"wants_more", facts.wants_more},
          {"in_grace", facts.in_grace},
          {"last_fence", was_fenced ? Json(name_of(static_cast<FenceCause>(facts.sum.cause))) : Json()}};
}

// A host has a share only while some host wants more than there is.
void add_shares(Json& hosts, const Weights& weights, BlockCount total) {
  std::vector<Appetite> appetites;
  for (Json& host : hosts) {
    host["weight"] = weights.of(host["head"]);
    const BlockCount held = host["blocks"];
    const BlockCount most = host["quota"].is_null() ? held + total : host["quota"].get<BlockCount>();
    appetites.push_back({host["wants_more"] == true ? std::max(held, most) : held, host["weight"]});
  }
  const std::optional<double> level = fair_level(total, appetites);
  for (Json& host : hosts)
    host["share"] = level ? Json(std::min(total, share_at(*level, host["weight"]))) : Json();
}

Json summarize_device(size_t index, const cluster::DeviceConfig& config, const DeviceStatus& status,
                      const DeviceReport& report) {
  const Heads& heads = status.heads;
  Json device = {{"index", index},
                 {"address", config.address},
                 {"total", config.blocks},
                 {"version", text_or_null(report.version)},
                 {"problem", text_or_null(report.problem)},
                 {"memory_lost_s_ago", nullptr}};
  if (!heads.ok()) {
    device.update(
        {{"state", heads.is_removed() ? "removed" : "unreachable"}, {"why", name_of(heads.status)}});
    return device;
  }
  const char* admitting = heads.header.is_draining() ? "draining" : "serving";
  device.update({{"state", heads.header.admitting != 0 ? admitting : "new"},
                 {"id", fmt::format("{:016x}", raw(heads.id))},
                 {"free", heads.header.free},
                 {"backing_used", status.backing.used},
                 {"backing_budget", status.backing.budget},
                 {"rejections", heads.header.rejections}});
  if (report.memory_lost_at) device["memory_lost_s_ago"] = in_seconds(heads.now - *report.memory_lost_at);
  return device;
}

Json summarize_manager(size_t index, std::span<const DeviceReport> reports) {
  const LastHeard heard = last_heard(reports, Role::kManager, Head{} + index);
  Json manager = {{"index", index},
                  {"state", "unknown"},
                  {"silent_s", nullptr},
                  {"problem", text_or_null(heard.problem)}};
  if (heard.silence) {
    manager.update({{"state", *heard.silence < kStalledAfter ? "running" : "stalled"},
                    {"silent_s", in_seconds(*heard.silence)}});
  }
  return manager;
}

}  // namespace

Json summarize(const cluster::Config& config, const PoolStatus& pool, std::span<const DeviceReport> reports) {
  std::map<Head, Json> names;
  for (const cluster::HostConfig& host : config.hosts) names[host.head] = host.name;
  Json devices = Json::array();
  for (const DeviceStatus& device : pool.devices) {
    const size_t index = devices.size();
    devices.push_back(summarize_device(index, config.devices[index], device,
                                       index < reports.size() ? reports[index] : DeviceReport()));
    // A head that cluster.toml lacks is shown for as long as it matters.
    for (size_t head = 0; head < device.heads.records.size(); ++head) {
      const HeadRecord& record = device.heads.records[head];
      if (record.tenancy.is_live() || record.stale != 0) names.try_emplace(static_cast<Head>(head));
    }
  }

  auto workers = workers_by_head(pool);
  Json hosts = Json::array();
  for (const auto& [head, name] : names) {
    Json& host = hosts.emplace_back(summarize_host(head, pool, reports));
    host["name"] = name;
    host["workers"] = Json::array();
    for (const auto& [key, worker] : workers[head]) host["workers"].push_back(worker);
  }
  add_shares(hosts, Weights(config), pool.shared);
  Json managers = Json::array();
  for (size_t index = 0; index < config.managers.size(); ++index) {
    managers.push_back(summarize_manager(index, reports));
  }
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

Task<Json> read_summary(PoolView& view, Duration timeout, PoolStatus* status) {
  Task<std::vector<DeviceReport>> reporting = read_reports(view.services);
  const PoolStatus reading = co_await view.pool.status(timeout);
  const std::vector<DeviceReport> reports = co_await reporting;
  if (status != nullptr) *status = reading;
  co_return summarize(view.config, reading, reports);
}

}  // namespace tenure::control
