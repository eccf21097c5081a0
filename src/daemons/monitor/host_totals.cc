#include "daemons/monitor/host_totals.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemons/monitor/holdings.h"
#include "daemons/monitor/namespaces.h"

namespace tenure::monitor {
namespace {

// A question wakes every worker of its host.
constexpr Duration kLeastInterval = 2s;
constexpr Duration kIntervalPerHost = 30ms;

}  // namespace

HostTotals HostTotals::in(const nlohmann::json& answer) {
  const nlohmann::json& totals = answer.at("totals");
  const Duration age(totals.value("age_ns", int64_t{0}));
  return {totals.at("cache"), totals.at("busy"), std::chrono::system_clock::now() - age};
}

Duration TotalsPoll::interval(size_t hosts) {
  return std::max<Duration>(kLeastInterval, kIntervalPerHost * hosts);
}

std::map<Head, HostTotals> TotalsPoll::latest(const std::shared_ptr<control::PoolView>& view,
                                              const control::Summary& status) {
  const Instant now = view->pool.runtime().now();
  std::map<Head, HostTotals> all;
  for (const control::HostSummary& summary : status.hosts) {
    Host& host = hosts_[summary.head];
    if (now >= host.due && !host.asking.running()) {
      host.due = now + interval(status.hosts.size());
      host.asking = ask(view, devices_of(summary.head, status), summary.head, host);
    }
    if (host.totals) all.emplace(summary.head, *host.totals);
  }
  return all;
}

Task<> TotalsPoll::ask(std::shared_ptr<control::PoolView> view, std::vector<DeviceIndex> devices, Head head,
                       Host& host) {
  Task<AgentAnswer> asking = ask_agent(view->services, std::move(devices), head, AgentTopic::kTotals);
  const AgentAnswer answer = co_await asking;
  host.totals.reset();
  try {
    if (answer.failure.empty()) host.totals = HostTotals::in(nlohmann::json::parse(answer.text));
  } catch (const nlohmann::json::exception&) {
    spdlog::debug("head {} answered with no totals", raw(head));
  }
}

}  // namespace tenure::monitor
