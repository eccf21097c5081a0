#include "monitor/holdings.h"

#include <fmt/core.h>
#include <unistd.h>

#include <sstream>

#include "agent/query.h"
#include "monitor/http.h"

namespace tenure::monitor {
namespace {

using agent::Json;

void parse_runs(const std::string& text, std::vector<Run>& runs) {
  std::istringstream numbers(text);
  for (Run run; numbers >> run.first >> run.count;) runs.push_back(run);
}

WorkerHoldings parse_worker(const Json& worker) {
  WorkerHoldings holdings{.name = worker.at("name")};
  try {
    const Json& answer = worker.at("answer");
    holdings.busy = answer.at("busy") != 0;
    for (const Json& device : answer.at("devices")) {
      holdings.incarnations[device.at("device")] = device.at("incarnation");
      parse_runs(device.at("runs"), holdings.runs);
    }
  } catch (const Json::exception&) {
    return holdings;
  }
  std::ranges::sort(holdings.runs);
  holdings.answered = true;
  return holdings;
}

Json ask_by_http(const cluster::Config& config, const cluster::HostConfig& host) {
  if (host.http.empty()) {
    throw std::runtime_error("its agent is not on this machine, and has no `http` address");
  }
  cluster::HostPort address = cluster::parse_address(host.http);
  if (address.host == "0.0.0.0" || address.host == "::") address.host = host.name;
  Json answers = Json::parse(fetch(address, "/holdings"));
  if (answers.at("pool") != name_of_pool(config) || answers.at("head") != host.head) {
    throw std::runtime_error(fmt::format("{} is another host's agent", cluster::format_address(address)));
  }
  return answers;
}

Json ask_agent(const cluster::Config& config, const cluster::HostConfig& host) {
  // Hosts on different machines have the same socket's name, but not the same run folder's.
  const bool is_here = access(host.run.c_str(), F_OK) == 0 && access(host.socket.c_str(), W_OK) == 0;
  if (!is_here) return ask_by_http(config, host);
  net::Loop loop;
  Json answers = loop.run(agent::query(loop, host.socket, "holdings"));
  return answers.at("head") == host.head ? answers : ask_by_http(config, host);
}

}  // namespace

bool WorkerHoldings::holds(PoolBlock block) const {
  const auto after = std::ranges::upper_bound(runs, block, {}, &Run::first);
  return after != runs.begin() && block - std::prev(after)->first < std::prev(after)->count;
}

HostHoldings parse_holdings(const Json& answers) {
  HostHoldings host;
  for (const Json& worker : answers.at("workers")) host.workers[worker.at("slot")] = parse_worker(worker);
  return host;
}

HostHoldings ask_host(const cluster::Config& config, Head head) {
  try {
    return parse_holdings(ask_agent(config, config.host(head)));
  } catch (const Json::exception&) {
    return {.failure = "what answers at its address is not an agent"};
  } catch (const std::exception& error) {
    return {.failure = error.what()};
  }
}

}  // namespace tenure::monitor
