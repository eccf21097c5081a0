// `tenure namespace list` and `tenure namespace clear`.
#include <fmt/core.h>

#include "client/cache/names.h"
#include "daemons/monitor/namespaces.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

using Json = nlohmann::json;

struct Flags {
  std::optional<std::string> name;
  Duration timeout = 10s;
};

// Console's own view outlives every task on its loop.
std::shared_ptr<control::PoolView> view_of(Console& console) {
  return {std::shared_ptr<void>(), &console.view};
}

Json listing_of(Console& console) {
  return console.loop.run(
      monitor::list_namespaces(view_of(console), summarize(console.config, console.status())));
}

int list(const Common& common) {
  Console console(common);
  const Json listing = listing_of(console);
  const auto size = [](const Json& bytes) { return bytes.is_null() ? "-" : cluster::format_size(bytes); };
  const auto time = [](const Json& span) {
    return span.is_null() ? "-" : fmt::format("{:.0f}s", span.get<double>());
  };
  // The name comes last, since it may be of any length.
  constexpr std::string_view kRow =
      "{:>9} {:>10} {:>8} {:>11} {:>11} {:>10} {:>10} {:>10} {:>8}  {:<7}  {}\n";
  std::string text = fmt::format(kRow, "VALUES", "SIZE", "COLDEST", "HITS", "MISSES", "EVICTIONS", "LIMIT",
                                 "FLOOR", "MAX-AGE", "SCOPE", "NAME");
  for (const Json& row : listing["namespaces"]) {
    text += fmt::format(kRow, printable(row["values"]), size(row["bytes"]), time(row["coldest_s"]),
                        printable(row["hits"]), printable(row["misses"]), printable(row["evictions"]),
                        size(row["limit"]), size(row["floor"]), time(row["max_age_s"]),
                        row["shared"] ? "shared" : "private", printable(row["name"]));
  }
  for (const Json& host : listing["unanswered"]) {
    text += fmt::format("{} did not answer, and is left out: {}.\n", printable(host["host"]),
                        printable(host["why"]));
  }
  text.pop_back();
  report(common, listing, text);
  return 0;
}

// Two rounds that find the same hosts with the same arrivals show that no value has passed from a host that
// was not done to one that was, as in cache::clear_others.
uint64_t clear_everywhere(Console& console, cache::NamespaceId space, Duration timeout) {
  const Instant end = console.loop.now() + timeout;
  uint64_t erased = 0;
  for (std::optional<Json> last;;) {
    const control::Summary status = summarize(console.config, console.status());
    monitor::HostAnswers answers = console.loop.run(
        monitor::ask_hosts(view_of(console), status, AgentTopic::kClear, "arrivals", raw(space)));
    Json arrivals = Json::array();
    for (const auto& [head, answer] : answers.given) {
      arrivals.push_back({head, answer["arrivals"]});
      erased += answer.value("erased", uint64_t{0});
      if (answer["arrivals"].is_null()) answers.failures[head] = "values are on their way to or from it";
    }
    std::string obstacles;
    for (const control::HostSummary& host : status.hosts) {
      const bool has_no_blocks =
          status.pool.unreached.empty() && monitor::devices_of(host.head, status).empty();
      if (answers.failures.contains(host.head) && !has_no_blocks)
        obstacles += fmt::format("\n  {}: {}", host.label(), printable(answers.failures[host.head]));
    }
    if (obstacles.empty() && last == arrivals) return erased;
    if (console.loop.now() >= end && (last || !obstacles.empty())) {
      throw std::runtime_error("some values may be left, so run it again once these hosts are ready:" +
                               (obstacles.empty() ? " values keep passing between them" : obstacles));
    }
    last = obstacles.empty() ? std::optional(arrivals) : std::nullopt;
    if (!last) std::this_thread::sleep_for(200ms);
  }
}

int clear(const Common& common, const Flags& flags) {
  const std::string name = flags.name.value_or("");
  if (name.empty() || name.size() > kMaxCacheKeyBytes) {
    throw std::invalid_argument(
        fmt::format("a namespace's name has 1 to {} bytes, not {}", kMaxCacheKeyBytes, name.size()));
  }
  Console console(common);
  const uint64_t erased = clear_everywhere(console, cache::shared_id_of(name), flags.timeout);
  std::string text =
      fmt::format("Cleared {} values of the shared namespace \"{}\".", erased, printable(name));
  if (erased == 0)
    text += " `tenure namespace list` has the names. Only its own host can clear a private one.";
  report(common, {{"name", name}, {"cleared", true}, {"values", erased}}, text);
  return 0;
}

const Command kList("namespace list", "Show what each of the cache's namespaces holds, busiest first", list);

const Command kClear("namespace clear", "Delete all values of a shared namespace", clear,
                     [](CLI::App& app, Flags& flags) {
                       add_text(app, "name", flags.name, "The namespace")->required();
                       add_time(app, "--timeout", flags.timeout, "How long to keep trying (default: 10s)");
                     });

}  // namespace
}  // namespace tenure::cli
