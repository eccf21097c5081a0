// An agent's metrics and probes, and its workers' answers. It asks for those over the agent's own socket.
#include <fmt/core.h>

#include "client/agent_link/query.h"
#include "daemons/agent/daemon.h"
#include "daemons/monitor/host_totals.h"
#include "daemons/monitor/metrics.h"
#include "daemons/monitor/mirror.h"
#include "daemons/monitor/monitor.h"

namespace tenure::monitor {
namespace {

using agent::Json;

struct AgentView {
  std::vector<Status> standings;  // by device
  std::string problem;
};

constexpr Duration kMirrorPeriod = 500ms;
constexpr Duration kRest = 200ms;

Labels operator+(Labels labels, prometheus::ClientMetric::Label label) {
  labels.push_back(std::move(label));
  return labels;
}

// Throws Json::exception before it has added anything.
void add_answer(Metrics& metrics, const Labels& worker, const Json& answer) {
  using Counts = std::map<std::string, uint64_t>;
  const uint64_t claims = answer.at("claims");
  const uint64_t releases = answer.at("releases");
  const Counts counts = answer.at("counts");
  Counts refusals = answer.at("refusals");
  refusals.insert({{"full", 0}, {"fragmented", 0}, {"quota", 0}});  // or rate() would miss the first
  MetricHistogram times{.sum = answer.at("claim_seconds").at("sum")};
  for (const Json& bucket : answer.at("claim_seconds").at("buckets")) {
    const Json& bound = bucket.at(0);
    times.buckets[bound.is_null() ? HUGE_VAL : bound.get<double>()] = bucket.at(1);
  }

  metrics.counter({"worker_claims_total", "Claims granted."}, worker, claims);
  metrics.counter({"worker_releases_total", "Releases completed."}, worker, releases);
  metrics.histogram({"worker_claim_seconds", "From a claim's call to its grant."}, worker, times);
  for (const auto& [reason, count] : refusals) {
    metrics.counter({"worker_refusals_total", "Claims refused."},
                    worker + Labels::value_type{"reason", reason}, count);
  }
  for (const auto& [name, count] : counts) {
    if (name.starts_with(kCacheCountPrefix)) continue;
    metrics.counter({"worker_events_total", "The worker's own counts, such as cache_hits."},
                    worker + Labels::value_type{"event", name}, count);
  }
}

// Each worker has series of its own, so one that leaves ends them and lowers no sum.
void add_worker(Metrics& metrics, const Labels& host, const Json& worker) {
  Labels labels = host;
  labels.push_back({"slot", worker.at("slot").dump()});
  labels.push_back({"worker", worker.at("name")});
  bool answered = true;
  try {
    add_answer(metrics, labels, worker.at("answer"));
  } catch (const Json::exception&) {
    answered = false;
  }
  metrics.gauge({"worker_up", "Whether the worker answered this scrape within 2 s."},
                labels + Labels::value_type{"version", worker.at("version")}, answered);
}

void add_namespace(Metrics& metrics, const Labels& labels, const std::map<std::string, uint64_t>& counts) {
  for (CacheEvent event{}; raw(event) < kCacheEvents.size(); event = event + 1) {
    const std::string name(kCacheEvents[raw(event)]);
    const auto add = [&](const Metric& metric, const char* label) {
      metrics.counter(metric, labels + Labels::value_type{label, name}, counts.at(name));
    };
    if (event <= CacheEvent::kMiss) {
      add({"cache_lookups_total", "Keys that the cache was asked for."}, "result");
    } else if (event <= CacheEvent::kFailed) {
      add({"cache_sets_total", "Values that the cache was given."}, "result");
    } else {
      add({"cache_evictions_total", "Values that went, though nobody deleted or replaced them."}, "cause");
    }
  }
}

std::string obstacle(const AgentView& view) {
  const std::vector<Status>& standings = view.standings;
  for (size_t device = 0; device < standings.size(); ++device) {
    if (standings[device] != Status::kOk && standings[device] != Status::kRemoved) {
      return fmt::format("device {}: {}", device, explain(standings[device]));
    }
  }
  return view.problem;
}

class AgentMonitor {
 public:
  AgentMonitor(net::Loop& loop, const cluster::Config& config, Head head, const agent::Daemon& daemon)
      : host_(config.host(head)),
        view_(loop, kMirrorPeriod,
              [&daemon](AgentView& view) {
                view = {daemon.agent().standings(), daemon.problem()};
              }),
        server_(host_.http, [this](net::Loop& web) {
          return view_.with_probes({{"/metrics", {[this, &web] { return scrape(web); }, kRest}}}, obstacle);
        }) {}

 private:
  Task<Page> scrape(net::Loop& web) const {
    Task<Json> asking = agent::query(web, host_.socket, "metrics");
    const Json answers = co_await asking;
    Metrics metrics("agent");
    const Labels host(1, {"host", host_.name});
    HostTotals totals = HostTotals::in(answers);
    const std::vector<Status> standings = view_.get().standings;
    for (size_t device = 0; device < standings.size(); ++device) {
      if (standings[device] == Status::kRemoved) continue;
      metrics.gauge({"agent_attached", "Whether the host is attached to the device, and hears from it."},
                    host + Labels::value_type{"device", std::to_string(device)},
                    standings[device] == Status::kOk);
      metrics.counter(
          {"agent_busy_refusals_total", "Reads and writes that the host's workers refused as busy."},
          host + Labels::value_type{"device", std::to_string(device)}, totals.busy[device]);
    }
    // Kubernetes has a label `namespace` of its own.
    for (const auto& [name, counts] : totals.cache) {
      const bool is_shared = name.ends_with(kSharedSuffix);
      const std::string plain = name.substr(0, name.size() - (is_shared ? kSharedSuffix.size() : 0));
      add_namespace(metrics,
                    {host[0], {"cache_namespace", plain}, {"scope", is_shared ? "shared" : "private"}},
                    counts);
    }
    metrics.gauge({"agent_workers", "Workers that have joined."}, host, answers.at("workers").size());
    for (const Json& worker : answers.at("workers")) add_worker(metrics, host, worker);
    co_return metrics.page();
  }

  const cluster::HostConfig host_;
  Mirror<AgentView> view_;
  WebServer server_;
};

}  // namespace

Monitor monitor_agent(net::Loop& loop, const cluster::Config& config, Head head,
                      const agent::Daemon& daemon) {
  if (config.host(head).http.empty()) return nullptr;
  return std::make_shared<AgentMonitor>(loop, config, head, daemon);
}

}  // namespace tenure::monitor
