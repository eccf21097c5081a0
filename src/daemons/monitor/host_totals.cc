#include "daemons/monitor/host_totals.h"

#include <nlohmann/json.hpp>

#include "daemons/monitor/holdings.h"

namespace tenure::monitor {
namespace {

// A question wakes every worker of its host.
constexpr Duration kLeastInterval = 2s;
constexpr Duration kIntervalPerHost = 30ms;
// An agent of 0.4.0 has its workers list their blocks for any question, which holds up their claims.
constexpr Duration kRestAfterFailure = 5min;

}  // namespace

HostTotals HostTotals::in(const nlohmann::json& answer) {
  const nlohmann::json& totals = answer.at("totals");
  return {totals.at("cache"), totals.at("busy"), std::chrono::system_clock::now()};
}

Duration TotalsPoll::interval(size_t hosts) {
  return std::max<Duration>(kLeastInterval, kIntervalPerHost * hosts);
}

std::map<Head, HostTotals> TotalsPoll::latest(const std::shared_ptr<control::PoolView>& view,
                                              const control::Summary& status) {
  const Instant now = view->pool.runtime().now();
  std::map<Head, HostTotals> all;
  for (const control::HostSummary& summary : status.hosts) {
    std::vector<DeviceIndex> attached;
    for (size_t device = 0; device < status.pool.devices.size(); ++device) {
      const control::Heads& heads = status.pool.devices[device].heads;
      if (heads.ok() && heads.of(summary.head).tenancy.is_live()) attached.push_back(DeviceIndex{} + device);
    }
    Host& host = hosts_[summary.head];
    if (now >= host.due && !host.asking.running()) {
      host.due = now + interval(status.hosts.size());
      host.asking = ask(view, std::move(attached), summary.head, host);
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
    host.due += kRestAfterFailure;
  }
}

}  // namespace tenure::monitor
