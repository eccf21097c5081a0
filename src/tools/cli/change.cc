#include "tools/cli/change.h"

#include <fmt/core.h>

#include "control/pool/witness.h"
#include "core/base/duration.h"
#include "core/base/link_trouble.h"
#include "core/base/text.h"
#include "core/config/deployment.h"

namespace tenure::cli {
namespace {

// A complete change shows that the folder's cluster.toml leads to the pool.
void pass_on_edits(const Common& common) try {
  Console console(common);
  cluster::tell_machines_of_edits(console.config, [&console] {
    return console.loop.run(console.pool.servers()).policy.managers.value();
  });
} catch (const std::exception& error) {
  fmt::print(stderr, "tenure: the files under machines/ may be out of date: {}\n", error.what());
}

}  // namespace

bool has_policy(const control::PoolStatus& status) {
  return std::ranges::any_of(status.devices, [](const control::DeviceStatus& device) {
    return control::doubt_about(device.heads) == Status::kOk;
  });
}

void refuse_if_a_host_is_forgotten(const cluster::Config& config, const control::PoolStatus& status) {
  if (const std::optional<Head> head = control::forgotten_host(config, status))
    refuse_unknown_head(config, *head);
}

void refuse_unknown_head(const cluster::Config& config, Head head) {
  refuse_old_folder(
      config.dir,
      fmt::format("the pool has a host with head {} whose name or key this folder lacks", raw(head)));
}

bool is_revoked(const cluster::Config& config, Head head, const control::Policy& policy) {
  const std::optional<uint32_t> generation = config.key_generation(head);
  return generation && policy.heads.contains(head) && *generation < policy.heads.at(head).key_floor.value();
}

control::PoolStatus Console::status(Duration timeout) {
  control::PoolStatus status;
  poll_until(timeout, 50ms, [&] {
    status = loop.run(pool.servers(timeout));
    require_a_device(status);
    return has_policy(status);
  });
  if (!has_policy(status)) throw std::runtime_error(std::string(explain(Status::kNotReady)));
  return control::witnesses_only(std::move(status));
}

void Console::require_a_device(const control::PoolStatus& status) const {
  if (status.reached_any()) return;
  const Status why = status.unreached[0].why;
  throw std::runtime_error(fmt::format(
      "cannot reach any device; at {}, {}", config.devices[raw(status.unreached[0].device)].address,
      why == Status::kBroken && link_trouble().empty()
          ? "nothing answers. Start the cluster with `tenure up`, or the device with `tenure pool`"
          : explain(why)));
}

void ChangeOptions::add_timeout(CLI::App& app) {
  add_time(app, "--timeout", timeout,
           "How long to wait for a device or a manager that is away (default: 5s)");
}

Duration parse_time_span(std::string_view text) {
  const bool has_no_unit = parse_number<double>(trimmed(text)).has_value();
  const auto span = parse_duration(std::string(text) + (has_no_unit ? "s" : ""));
  if (!span || *span > 24h) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a time of at most 24 hours; write it like 500ms, 3s, 10m or 1h", text));
  }
  return std::chrono::round<Duration>(*span);
}

std::string describe(const cluster::HostConfig& host) {
  return fmt::format("{} (head {})", host.name, raw(host.head));
}

std::string explain_shortfall(const cluster::Path& dir, const control::ChangeOutcome& outcome) {
  if (outcome.managers_needed == 0) return outcome.shortfall();
  Console console({.dir = dir});
  const std::vector<control::DeviceReport> reports =
      console.loop.run(control::read_reports(console.view.services));
  std::string causes;
  for (size_t index = 0; index < console.config.managers.size(); ++index) {
    const std::string problem = control::last_heard(reports, Role::kManager, Head{} + index).problem;
    if (!problem.empty()) causes += fmt::format(" Manager {} is running, but {}.", index, printable(problem));
  }
  return outcome.shortfall() + causes;
}

void require_complete(const Common& common, const control::ChangeOutcome& outcome) {
  if (!outcome.complete())
    throw std::runtime_error("not complete. " + explain_shortfall(common.dir, outcome));
}

int conclude(const Common& common, const control::ChangeOutcome& outcome, const std::string& done,
             nlohmann::json facts) {
  if (common.json) {
    facts["complete"] = outcome.complete();
    facts["recorded"] = outcome.recorded;
    facts["replaced"] = outcome.replaced;
    facts["unreachable"] = nlohmann::json::array();
    for (const control::Unreached& device : outcome.unreached) facts["unreachable"].push_back(device.device);
    fmt::print("{}", to_line(facts));
  } else if (outcome.complete()) {
    fmt::print("{}\n", done);
  }
  require_complete(common, outcome);
  pass_on_edits(common);
  return 0;
}

}  // namespace tenure::cli
