#include "daemons/monitor/namespaces.h"

#include <fmt/core.h>

#include "client/cache/ledger.h"
#include "daemons/agent/namespaces.h"
#include "daemons/monitor/holdings.h"
#include "daemons/monitor/host_totals.h"

namespace tenure::monitor {
namespace {

using Json = nlohmann::json;
using control::or_null;

constexpr BlockCount kRoomForNames = 2 << 20;  // see ask_agent
// A listing is repeated no sooner than this for each namespace on each host, so it takes about 1% of a core.
constexpr Duration kRestPerRow = 200us;

struct Sum : NamespaceStats {
  NamespaceRules rules;

  void add(const NamespaceStats& part) {
    values += part.values;
    bytes += part.bytes;
    coldest = std::max(coldest, part.coldest);
    hits += part.hits;
    misses += part.misses;
    evictions += part.evictions;
  }
};

Json row_of(const std::string& name, bool shared, const Sum& sum) {
  const std::optional<Duration> age = sum.rules.greatest_age();
  return {{"name", name},
          {"shared", shared},
          {"values", sum.values},
          {"bytes", sum.bytes},
          {"coldest_s", sum.values > 0 ? Json(in_seconds(sum.coldest)) : Json()},
          {"hits", sum.hits},
          {"misses", sum.misses},
          {"evictions", sum.evictions},
          {"limit", or_null(sum.rules.limit_bytes())},
          {"floor", or_null(sum.rules.floor_bytes())},
          {"max_age_s", age ? Json(in_seconds(*age)) : Json()}};
}

}  // namespace

std::vector<DeviceIndex> devices_of(Head head, const control::Summary& status) {
  std::vector<DeviceIndex> attached;
  for (size_t device = 0; device < status.pool.devices.size(); ++device) {
    const control::Heads& heads = status.pool.devices[device].heads;
    if (heads.ok() && heads.of(head).tenancy.is_live()) attached.push_back(DeviceIndex{} + device);
  }
  return attached;
}

Task<HostAnswers> ask_hosts(std::shared_ptr<control::PoolView> view, control::Summary status,
                            AgentTopic topic, const char* field, uint64_t subject) {
  std::map<Head, Task<AgentAnswer>> questions;
  for (const control::HostSummary& host : status.hosts) {
    questions[host.head] =
        ask_agent(view->services, devices_of(host.head, status), host.head, topic, kRoomForNames, subject);
  }
  HostAnswers answers;
  for (auto& [head, question] : questions) {
    const AgentAnswer answer = co_await question;
    Json json = Json::parse(answer.text, nullptr, false);
    if (json.contains(field)) {
      answers.given[head] = std::move(json);
    } else if (json.contains("failure") && json["failure"].is_string()) {
      answers.failures[head] = json["failure"];
    } else {
      answers.failures[head] =
          answer.failure.empty() ? "its agent is too old, or makes no sense" : answer.failure;
    }
  }
  co_return answers;
}

Task<Json> list_namespaces(std::shared_ptr<control::PoolView> view, control::Summary status) {
  Task<HostAnswers> asking = ask_hosts(view, status, AgentTopic::kNamespaces, "namespaces");
  HostAnswers answers = co_await asking;
  // A host that has only inherited a shared namespace's values knows just its id.
  std::map<uint64_t, Sum> by_id;
  std::map<uint64_t, std::string> names;
  std::map<std::pair<std::string, bool>, Sum> sums;
  for (const auto& [id, ruled] : status.pool.policy.namespaces) {
    if (!ruled.rules.any()) continue;
    names[id] = agent::as_text(ruled.name);
    by_id[id].rules = ruled.rules;
  }
  for (const auto& [head, answer] : answers.given) {
    try {
      for (const Json& row : answer.at("namespaces")) {
        const uint64_t id = row.at(0);
        const bool is_shared = cache::is_shared(cache::NamespaceId{id});
        const bool is_named = !row.at(1).is_null();
        if (is_shared && is_named) names[id] = row.at(1);
        (is_shared ? by_id[id] : sums[{is_named ? row.at(1) : "(unnamed)", false}])
            .add({row.at(2), row.at(3), Duration(row.at(4)), row.at(5), row.at(6), row.at(7)});
      }
    } catch (const Json::exception&) {
      answers.failures[head] = "its agent's answer makes no sense";
    }
  }
  for (const auto& [id, sum] : by_id) {
    Sum& named = sums[{names.contains(id) ? names[id] : fmt::format("(unnamed {:x})", id), true}];
    named.add(sum);
    if (sum.rules.any()) named.rules = sum.rules;
  }
  std::vector<std::pair<std::pair<std::string, bool>, Sum>> sorted(sums.begin(), sums.end());
  std::ranges::stable_sort(sorted, std::greater(), [](const auto& each) {
    return std::pair(each.second.hits + each.second.misses, each.second.bytes);
  });
  Json rows = Json::array();
  for (const auto& [of, sum] : sorted) rows.push_back(row_of(of.first, of.second, sum));
  Json unanswered = Json::array();
  for (const control::HostSummary& host : status.hosts) {
    if (!answers.failures.contains(host.head)) continue;
    unanswered.push_back({{"head", host.head}, {"host", host.label()}, {"why", answers.failures[host.head]}});
  }
  Json listing = Json::object();
  listing["namespaces"] = std::move(rows);
  listing["unanswered"] = std::move(unanswered);
  co_return listing;
}

Task<std::shared_ptr<const Json>> NamespacePoll::latest(std::shared_ptr<control::PoolView> view,
                                                        const control::Summary& status, Duration patience) {
  Runtime& runtime = view->pool.runtime();
  const Instant began = runtime.now();
  if (began < due_ || asking_.running()) co_return latest_;
  asking_ = ask(view, status);
  while (asking_.running() && runtime.now() < began + patience) co_await sleep(runtime, 5ms);
  co_return latest_;
}

Task<> NamespacePoll::ask(std::shared_ptr<control::PoolView> view, control::Summary status) {
  Task<Json> listing = list_namespaces(view, status);
  Json whole = co_await listing;
  const auto rows = static_cast<int64_t>(whole["namespaces"].size() * status.hosts.size());
  due_ = view->pool.runtime().now() + std::max(TotalsPoll::interval(status.hosts.size()), rows * kRestPerRow);
  latest_ = std::make_shared<const Json>(std::move(whole));
}

}  // namespace tenure::monitor
