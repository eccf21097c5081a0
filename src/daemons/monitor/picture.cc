#include "daemons/monitor/picture.h"

#include "client/agent_link/messages.h"
#include "control/pool/health.h"

namespace tenure::monitor {
namespace {

using Json = nlohmann::json;

constexpr ptrdiff_t kNamespacesOnPage = 100;

// The causes that a head's record can have.
constexpr std::array kCauses = {FenceCause::kSilence, FenceCause::kOperator,   FenceCause::kBan,
                                FenceCause::kReclaim, FenceCause::kReattached, FenceCause::kKeyRevoked,
                                FenceCause::kCopied};

// Those that await a sweep are left out of "owned", so the states add up to the whole.
void add_pool(Metrics& metrics, const control::PoolStatus& pool) {
  const Metric blocks{"pool_blocks", "Blocks by state, on the devices that answer."};
  const BlockCount stale = std::min(pool.stale, pool.owned);
  metrics.gauge(blocks, {{"state", "free"}}, pool.free);
  metrics.gauge(blocks, {{"state", "owned"}}, pool.owned - stale);
  metrics.gauge(blocks, {{"state", "offered"}}, pool.offered);
  metrics.gauge(blocks, {{"state", "awaiting_sweep"}}, stale);
  metrics.gauge({"silence_suspended_seconds", "How much longer nobody is fenced for silence."}, {},
                pool.suspension() / 1.0s);
}

void add_host(Metrics& metrics, const control::HostSummary& host, const Findings* findings) {
  const Labels labels(1, {"host", host.label()});
  for (const auto& [state, blocks] : {std::pair("owned", host.blocks), std::pair("offered", host.offered),
                                      std::pair("awaiting_sweep", host.awaiting_sweep)}) {
    metrics.gauge({"host_blocks", "Blocks by host and state."}, {labels[0], {"state", state}}, blocks);
  }
  metrics.gauge({"host_live", "Whether the host is live on every device that answers."}, labels,
                host.state == control::HostState::kLive);
  metrics.gauge({"host_state", "1, with the state that `tenure status` gives the host."},
                {labels[0], {"state", std::string(name_of(host.state))}}, 1);
  metrics.counter({"offers_expired_total", "Offers to the host that nobody accepted in time."}, labels,
                  host.offers_expired);
  if (host.quota)
    metrics.gauge({"host_quota_blocks", "The host's quota, if it has one."}, labels, *host.quota);
  if (findings == nullptr) return;

  const auto total = [head = host.head](const auto& entries) {
    BlockCount blocks = 0;
    for (const auto& entry : entries) blocks += entry.head == head ? entry.blocks : 0;
    return blocks;
  };
  metrics.gauge({"host_leaked_blocks", "Blocks that the last check found leaked."}, labels,
                total(findings->leaks));
  metrics.gauge({"host_unchecked_blocks", "Blocks whose holder the last check could not ask."}, labels,
                total(findings->unasked));
}

// Most hosts of a large pool use few of its devices, so only the first has series of zeros.
void add_traffic(Metrics& metrics, const control::HostSummary& host, const control::Summary& status) {
  for (size_t device = 0; device < status.devices.size(); ++device) {
    const TrafficByHead& traffic = status.devices[device].traffic;
    const auto bytes = traffic.find(host.head);
    if (bytes == traffic.end() && (device > 0 || status.devices[device].version.empty())) continue;
    for (size_t flow = 0; flow < kFlowNames.size(); ++flow) {
      metrics.counter(
          {"data_bytes_total", "Bytes of blocks that the device has loaded or stored for the host."},
          {{"host", host.label()}, {"device", std::to_string(device)}, {"op", kFlowNames[flow]}},
          bytes == traffic.end() ? 0 : bytes->second[flow]);
    }
  }
}

void add_daemons(Metrics& metrics, const control::Summary& status) {
  for (size_t index = 0; index < status.devices.size(); ++index) {
    const std::optional<Duration> age = status.devices[index].since_memory_lost;
    if (!age) continue;
    metrics.gauge(
        {"device_memory_lost_age_seconds", "How long ago the device last lost its memory, by its log."},
        {{"device", std::to_string(index)}}, in_seconds(*age));
  }
  for (size_t index = 0; index < status.managers.size(); ++index) {
    const std::optional<Duration> silence = status.managers[index].heard.silence;
    if (!silence) continue;
    metrics.gauge({"manager_silent_seconds", "How long ago a device last heard from the manager."},
                  {{"manager", std::to_string(index)}}, in_seconds(*silence));
  }
  for (const control::Problem& problem : control::find_problems(status)) {
    metrics.gauge({"problem", "1 for each thing that `tenure health` lists."},
                  {{"kind", problem.kind}, {"subject", problem.subject}}, 1);
  }
}

void add_history(Metrics& metrics, const History& history) {
  for (size_t index = 0; index < history.devices.size(); ++index) {
    const History::Device& device = history.devices[index];
    if (device.status == Status::kRemoved) continue;
    const Labels labels(1, {"device", std::to_string(index)});
    metrics.gauge({"device_reachable", "Whether the device answers this manager."}, labels,
                  device.status == Status::kOk);
    metrics.gauge({"sweep_wait_seconds", "The age of the oldest fence whose blocks are not all free."},
                  labels, device.longest_wait / 1.0s);
    metrics.counter(
        {"device_memory_losses_total", "Times that this manager has seen the device lose its memory."},
        labels, device.memory_losses);
    for (const FenceCause cause : kCauses) {
      const auto count = device.fences.find(cause);
      metrics.counter({"fences_total", "Fences of hosts that this manager has seen, whoever made them."},
                      {labels[0], {"cause", std::string(name_of(cause))}},
                      count == device.fences.end() ? 0 : count->second);
    }
  }
  metrics.histogram({"fence_to_free_seconds", "From a fence that took blocks until all were free."}, {},
                    history.fence_to_free);
}

void add_namespaces(Metrics& metrics, const Json& listing) {
  // The counts are gauges too, since a sum falls when a host does not answer.
  static constexpr std::array<std::pair<const char*, Metric>, 9> kFields = {{
      {"values", {"namespace_values", "Values in the namespace, on the hosts that answer."}},
      {"bytes", {"namespace_bytes", "The size of those values."}},
      {"coldest_s",
       {"namespace_coldest_seconds", "Since the last use of the one that has been idle longest."}},
      {"hits", {"namespace_hits", "Gets that have hit, on the hosts that answer."}},
      {"misses", {"namespace_misses", "Gets that have missed there."}},
      {"evictions", {"namespace_evictions", "Values that have been evicted there."}},
      {"limit", {"namespace_limit_bytes", "The namespace's limit, if it has one."}},
      {"floor", {"namespace_floor_bytes", "Its floor, if it has one."}},
      {"max_age_s", {"namespace_max_age_seconds", "Its greatest age, if it has one."}},
  }};
  for (const Json& row : listing["namespaces"]) {
    const Labels labels{{"cache_namespace", row["name"]}, {"scope", row["shared"] ? "shared" : "private"}};
    for (const auto& [field, metric] : kFields) {
      if (!row[field].is_null()) metrics.gauge(metric, labels, row[field].get<double>());
    }
  }
  metrics.gauge({"namespace_unanswered_hosts", "Hosts that the namespaces' figures leave out."}, {},
                listing["unanswered"].size());
}

Json busiest_of(const Json& listing) {
  const Json& all = listing["namespaces"];
  return {
      {"busiest", Json(all.begin(), all.begin() + std::min<ptrdiff_t>(std::ssize(all), kNamespacesOnPage))},
      {"count", listing.value("count", all.size())},
      {"unanswered", listing["unanswered"]}};
}

double seconds(DeviceTime time) { return time.time_since_epoch() / 1.0s; }

Json map_of(const PoolMap& survey) {
  Json cells = Json::array();
  for (const PoolMap::Cell& cell : survey.cells) {
    cells.push_back({cell.read, cell.used, cell.stale, cell.owner, cell.owners_part});
  }
  Json spans = Json::array();
  for (const BlockSpan& span : survey.spans) spans.push_back({span.first, span.blocks});
  return {{"at", seconds(survey.began)},
          {"spans", std::move(spans)},
          {"whole", survey.whole},
          {"cell_blocks", survey.cell_blocks},
          {"cells", std::move(cells)},
          {"largest_free", survey.largest_free},
          {"free_by_size", survey.free_by_size}};
}

// Each device's and each agent's counts that are not zero, as [what, head, device or namespace, count].
Json meters_of(const Picture& picture) {
  Json meters = Json::object();
  for (size_t device = 0; device < picture.status.devices.size(); ++device) {
    if (picture.status.devices[device].version.empty()) continue;
    Json counts = Json::array();
    for (const auto& [head, bytes] : picture.status.devices[device].traffic) {
      for (size_t flow = 0; flow < bytes.size(); ++flow)
        counts.push_back({kFlowNames[flow], head, device, bytes[flow]});
    }
    meters["device " + std::to_string(device)] = {{"at", seconds(picture.now)},
                                                  {"counts", std::move(counts)}};
  }
  for (const auto& [head, totals] : picture.totals) {
    Json counts = Json::array();
    for (const auto& [device, count] : totals.busy) counts.push_back({"busy", head, device, count});
    for (const auto& [name, events] : totals.cache) {
      for (const auto& [event, count] : events) {
        if (count > 0) counts.push_back({event, head, name, count});
      }
    }
    meters["host " + std::to_string(raw(head))] = {{"at", seconds(totals.at)}, {"counts", std::move(counts)}};
  }
  return meters;
}

}  // namespace

Page to_metrics(const Picture& picture) {
  Metrics metrics("manager");
  add_pool(metrics, picture.status.pool);
  for (const control::HostSummary& host : picture.status.hosts) {
    add_host(metrics, host, picture.findings.get());
    add_traffic(metrics, host, picture.status);
  }
  add_daemons(metrics, picture.status);
  add_history(metrics, picture.history);
  if (picture.namespaces) add_namespaces(metrics, *picture.namespaces);
  if (picture.survey) {
    metrics.gauge({"largest_free_extent_blocks", "The longest run of free blocks on any device."}, {},
                  picture.survey->largest_free);
  }
  return metrics.page();
}

Page to_page_data(const Picture& picture) {
  const auto wall = [&picture](DeviceIndex device, DeviceTime time) {
    return seconds(raw(device) < picture.clock_offsets.size() ? time + picture.clock_offsets[raw(device)]
                                                              : time);
  };
  Json fences = Json::array();
  for (const History::FenceEvent& fence : picture.history.fences) {
    const auto& heads = picture.status.pool.policy.heads;
    const bool is_revoked =
        heads.contains(fence.head) && fence.key_floor < heads.at(fence.head).key_floor.value();
    fences.push_back({{"at", wall(fence.device, fence.at)},
                      {"device", fence.device},
                      {"head", fence.head},
                      {"former_host", is_revoked || fence.cause == FenceCause::kKeyRevoked},
                      {"cause", name_of(fence.cause)},
                      {"lost", fence.lost},
                      {"freed_at", fence.freed_at ? Json(wall(fence.device, *fence.freed_at)) : Json()}});
  }
  Json rejections = Json::array();
  for (const History::RejectionEvent& event : picture.history.rejections) {
    rejections.push_back(
        {{"at", wall(event.device, event.at)}, {"device", event.device}, {"count", event.count}});
  }
  Json losses = Json::array();
  for (const History::LossEvent& loss : picture.history.losses) {
    losses.push_back({{"at", wall(loss.device, loss.at)}, {"device", loss.device}, {"lost", loss.lost}});
  }
  Json removals = Json::array();
  for (size_t device = 0; device < picture.status.devices.size(); ++device) {
    if (const std::optional<DeviceTime> at = picture.status.pool.policy.removed_at(device))
      removals.push_back({{"at", seconds(*at)}, {"device", device}});
  }
  Json last_rejections = Json::array();
  for (const History::Device& device : picture.history.devices)
    last_rejections.push_back(control::or_null(device.rejections));
  const Json data = {{"version", TENURE_VERSION},
                     {"now", seconds(picture.now)},
                     {"took_s", (std::chrono::system_clock::now() - picture.now) / 1.0s},
                     {"status", picture.status},
                     {"map", picture.survey ? map_of(*picture.survey) : Json()},
                     {"problems", control::find_problems(picture.status)},
                     {"meters", meters_of(picture)},
                     {"namespaces", picture.namespaces ? busiest_of(*picture.namespaces) : Json()},
                     {"hosts_asked_every_s", in_seconds(TotalsPoll::interval(picture.status.hosts.size()))},
                     {"last_rejections", std::move(last_rejections)},
                     {"losses", std::move(losses)},
                     {"removals", std::move(removals)},
                     {"fences", std::move(fences)},
                     {"rejections", std::move(rejections)}};
  return {agent::dump(data), "application/json"};
}

}  // namespace tenure::monitor
