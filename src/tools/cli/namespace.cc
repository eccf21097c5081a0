// `tenure namespace list` and `tenure namespace clear`.
#include <fmt/core.h>

#include "client/cache/names.h"
#include "daemons/monitor/namespaces.h"
#include "tools/cli/keepers.h"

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
    const std::string name = printable(row["name"]);
    text += fmt::format(kRow, printable(row["values"]), size(row["bytes"]), time(row["coldest_s"]),
                        printable(row["hits"]), printable(row["misses"]), printable(row["evictions"]),
                        size(row["limit"]), size(row["floor"]), time(row["max_age_s"]),
                        row["shared"] ? "shared" : "private", name.empty() ? "(the empty name)" : name);
  }
  for (const Json& host : listing["unanswered"]) {
    text += fmt::format("{} did not answer, and is left out: {}.\n", printable(host["host"]),
                        printable(host["why"]));
  }
  text.pop_back();
  report(common, listing, text);
  return 0;
}

// One pass over the hosts that may have shared values.
class ClearingRound {
 public:
  ClearingRound(Console& console, const cache::SpaceIdentity& space, Duration timeout)
      : console_(console), status_(summarize(console.config, console.status())) {
    const std::optional<std::set<Head>> enrolled = heads_on_rolls(console, status_.pool, timeout);
    std::map<Head, uint64_t> ids;
    for (const control::HostSummary& host : status_.hosts) {
      if (!enrolled || enrolled->contains(host.head)) ids[host.head] = raw(space.id);
    }
    // A question has no room for the tag. So each agent first says under which id it has which name's values.
    const monitor::HostAnswers first = ask(AgentTopic::kClearUntold, ids);
    for (const auto& [head, why] : first.failures) {
      if (why != monitor::kSenseless) ids.erase(head);  // one of 0.6.0 goes by the id alone
    }
    for (const auto& [head, answer] : first.given) {
      ids.erase(head);
      for (const Json& owner : answer.value("owners", Json::array())) {
        if (owner.at(0) == space.tag) ids[head] = owner.at(1);
      }
    }
    for (const auto& [head, id] : ids) {
      if (!first.given.contains(head)) failures_.erase(head);
    }
    ask(AgentTopic::kClear, ids);
  }

  // A line for each host that may have some left.
  std::string obstacles() const {
    std::string lines;
    for (const control::HostSummary& host : status_.hosts) {
      const bool has_no_blocks =
          status_.pool.unreached.empty() && monitor::devices_of(host.head, status_).empty();
      if (failures_.contains(host.head) && !has_no_blocks)
        lines += fmt::format("\n  {}: {}", host.label(), printable(failures_.at(host.head)));
    }
    return lines;
  }

  uint64_t erased = 0;
  bool has_more = false;          // some agent has stopped for time
  std::map<Head, Json> arrivals;  // before anything was erased

 private:
  monitor::HostAnswers ask(AgentTopic topic, const std::map<Head, uint64_t>& ids) {
    monitor::HostAnswers answers =
        console_.loop.run(monitor::ask_hosts(view_of(console_), status_, topic, "arrivals", ids));
    failures_.insert(answers.failures.begin(), answers.failures.end());
    for (const auto& [head, answer] : answers.given) {
      arrivals.emplace(head, answer["arrivals"]);
      erased += answer.value("erased", uint64_t{0});
      has_more |= answer.contains("has_more");
      if (answer["arrivals"].is_null()) failures_[head] = "values are on their way to or from it";
    }
    return answers;
  }

  Console& console_;
  const control::Summary status_;
  std::map<Head, std::string> failures_;
};

// Two rounds that find the same hosts with the same arrivals show that no value has passed from a host that
// was not done to one that was, as in cache::clear_others.
uint64_t clear_everywhere(Console& console, const cache::SpaceIdentity& space, Duration timeout) {
  uint64_t erased = 0;
  Instant end = console.loop.now() + timeout;
  for (std::optional<std::map<Head, Json>> last;;) {
    const ClearingRound round(console, space, timeout);
    erased += round.erased;
    const std::string obstacles = round.obstacles();
    if (obstacles.empty() && last == round.arrivals) return erased;
    if (round.has_more) end = console.loop.now() + timeout;
    if (!round.has_more && console.loop.now() >= end && (last || !obstacles.empty())) {
      throw std::runtime_error("some values may be left, so run it again once these hosts are ready:" +
                               (obstacles.empty() ? " values keep passing between them" : obstacles));
    }
    last = obstacles.empty() ? std::optional(round.arrivals) : std::nullopt;
    if (!last && !round.has_more) std::this_thread::sleep_for(200ms);
  }
}

int clear(const Common& common, const Flags& flags) {
  const std::string name = flags.name.value_or("");
  check_name(name);
  Console console(common);
  const uint64_t erased = clear_everywhere(console, cache::identity_of(name), flags.timeout);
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
