#include "daemons/monitor/namespaces.h"

#include <fmt/core.h>

#include "client/cache/ledger.h"
#include "core/protocol/cache_counts.h"
#include "daemons/monitor/holdings.h"
#include "daemons/monitor/host_totals.h"

namespace tenure::monitor {
namespace {

using Json = nlohmann::json;
using control::or_null;

constexpr BlockCount kRoomForNames = 2 << 20;  // see ask_agent
// A listing is repeated no sooner than this for each namespace on each host, so it takes about 1% of a core.
constexpr Duration kRestPerRow = 200us;

constexpr size_t kMostPolled = 1024;  // for the metrics, beside those with rules

struct Sum : NamespaceStats {
  std::string name;
  bool shared = false;
  NamespaceRules rules;
};

// Shared namespaces go by their identities, and private ones by their names.
class Sums {
 public:
  explicit Sums(const control::Policy& policy) {
    for (const auto& [id, ruled] : policy.namespaces) {
      if (!ruled.rules.any()) continue;
      Sum& sum = shared_[cache::identity_of_rules(id, ruled.name)];
      sum.name = cache::as_text(ruled.name);
      sum.rules = ruled.rules;
    }
  }

  // Throws Json::exception. Only a member has a say in the shared ones.
  void add(const Json& row, bool is_member) {
    const cache::SpaceIdentity identity{row.at(0), row.size() > 8 ? row.at(8).get<uint64_t>() : 0};
    if (is_shared(identity.id) && !is_member) return;
    const bool is_named = !row.at(1).is_null();
    Sum& sum = is_shared(identity.id) ? shared_[identity] : private_[is_named ? row.at(1) : "(unnamed)"];
    if (is_named) sum.name = row.at(1);
    cache::add_to(sum, {row.at(2), row.at(3), Duration(row.at(4)), row.at(5), row.at(6), row.at(7)});
  }

  std::vector<Sum> busiest_first() && {
    std::vector<Sum> all;
    for (auto& [name, sum] : private_) all.emplace_back(std::move(sum)).name = name;
    for (auto next = shared_.begin(); next != shared_.end();) {
      auto& [identity, sum] = *next++;
      // What came with no tag counts for the first name that has its id.
      if (identity.tag == 0 && next != shared_.end() && next->first.id == identity.id) {
        cache::add_to(next->second, sum);
        if (next->second.name.empty()) next->second.name = sum.name;
        if (!next->second.rules.any()) next->second.rules = sum.rules;
        continue;
      }
      // A host that has only inherited a namespace's values knows no name.
      if (sum.name.empty() && identity.id != cache::shared_id_of(""))
        sum.name = fmt::format("(unnamed {:x})", raw(identity.id));
      all.emplace_back(std::move(sum)).shared = true;
    }
    std::ranges::sort(all, [](const Sum& one, const Sum& other) {
      return std::forward_as_tuple(other.hits + other.misses, other.bytes, one.name, one.shared) <
             std::forward_as_tuple(one.hits + one.misses, one.bytes, other.name, other.shared);
    });
    return all;
  }

 private:
  std::map<cache::SpaceIdentity, Sum> shared_;
  std::map<std::string, Sum> private_;
};

// So that no two rows have one name and scope, those that agents have summed join the rest.
void sum_the_idlest(std::vector<Sum>& sums, size_t most) {
  std::map<bool, Sum> others;
  size_t kept = 0;
  std::erase_if(sums, [&](const Sum& sum) {
    if (sum.rules.any() || (sum.name != kOtherNamespaces && kept++ < most)) return false;
    cache::add_to(others[sum.shared], sum);
    return true;
  });
  for (const auto& [shared, sum] : others) sums.push_back({sum, std::string(kOtherNamespaces), shared});
}

Json row_of(const Sum& sum) {
  const std::optional<Duration> age = sum.rules.greatest_age();
  return {{"name", sum.name},
          {"shared", sum.shared},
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
                            AgentTopic topic, const char* field, std::map<Head, uint64_t> subjects) {
  std::map<Head, Task<AgentAnswer>> questions;
  for (const auto& [head, subject] : subjects) {
    questions[head] =
        ask_agent(view->services, devices_of(head, status), head, topic, kRoomForNames, subject);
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
      answers.failures[head] = answer.failure.empty() ? kSenseless : answer.failure;
    }
  }
  co_return answers;
}

Task<Json> list_namespaces(std::shared_ptr<control::PoolView> view, control::Summary status, size_t most) {
  std::map<Head, uint64_t> all;
  for (const control::HostSummary& host : status.hosts) all[host.head] = 0;
  Task<HostAnswers> asking = ask_hosts(view, status, AgentTopic::kNamespaces, "namespaces", all);
  HostAnswers answers = co_await asking;
  Sums sums(status.pool.policy);
  for (const control::HostSummary& host : status.hosts) {
    try {
      const auto answer = answers.given.extract(host.head);
      if (!answer) continue;
      for (const Json& row : answer.mapped().at("namespaces")) sums.add(row, host.is_member);
    } catch (const Json::exception&) {
      answers.failures[host.head] = "its agent's answer makes no sense";
    }
  }
  std::vector<Sum> sorted = std::move(sums).busiest_first();
  const size_t count = sorted.size();
  sum_the_idlest(sorted, most);
  Json rows = Json::array();
  for (const Sum& sum : sorted) rows.push_back(row_of(sum));
  Json unanswered = Json::array();
  for (const control::HostSummary& host : status.hosts) {
    if (!answers.failures.contains(host.head)) continue;
    unanswered.push_back({{"head", host.head}, {"host", host.label()}, {"why", answers.failures[host.head]}});
  }
  Json listing = Json::object();
  listing["namespaces"] = std::move(rows);
  listing["count"] = count;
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
  Task<Json> listing = list_namespaces(view, status, kMostPolled);
  Json whole = co_await listing;
  const auto rows = whole["count"].get<int64_t>() * std::ssize(status.hosts);
  due_ = view->pool.runtime().now() + std::max(TotalsPoll::interval(status.hosts.size()), rows * kRestPerRow);
  latest_ = std::make_shared<const Json>(std::move(whole));
}

}  // namespace tenure::monitor
