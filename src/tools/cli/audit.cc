// `tenure audit`: replays every device's log against the promises.
#include "tools/audit/audit.h"

#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/system.h"
#include "device/log/text.h"
#include "device/log/writer.h"
#include "tools/cli/log_place.h"
#include "tools/cli/log_search.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

struct AuditOptions {
  bool follow = false;
  std::optional<unsigned> device;
};

struct DeviceAudit {
  DeviceIndex device{};
  audit::Report report;
  std::vector<std::string> set_aside;
  std::string error;  // not empty: there is no report
  bool is_the_pools = true;
  size_t shown = 0;  // violations that were printed as they were found
};

double millis(Duration time) { return std::chrono::duration<double, std::milli>(time).count(); }

void show_violations(DeviceAudit& result, const audit::AuditFindings& findings) {
  for (; result.shown < findings.violations.size(); ++result.shown) {
    const audit::Violation& violation = findings.violations[result.shown];
    fmt::print("VIOLATION {} device {} {}: {}\n", log::format_time(violation.stamp), raw(result.device),
               name_of(violation.rule), violation.what);
  }
  fflush(stdout);
}

// A follower waits for a device that restarts, or has yet to start.
log::Place await_log(const cluster::Config& config, DeviceIndex device, const std::stop_token& stop) {
  constexpr Duration kPatience = 60s;
  for (const Instant deadline = Instant::clock::now() + kPatience;; std::this_thread::sleep_for(100ms)) {
    try {
      return find_log(config, device, kPatience, stop);
    } catch (const std::runtime_error&) {
      if (stop.stop_requested() || Instant::clock::now() >= deadline) throw;
    }
  }
}

DeviceAudit audit_device(const Common& common, const AuditOptions& options, DeviceIndex device,
                         const cluster::Config& config, const std::stop_token& stop) {
  DeviceAudit result{.device = device, .set_aside = log::logs_set_aside(config.devices[raw(device)].log)};
  const auto progress = [&](const audit::Report& so_far) {
    if (!common.json) show_violations(result, so_far.findings);
  };
  try {
    const log::Place place = options.follow ? await_log(config, device, stop) : find_log(config, device);
    result.report = options.follow ? audit::follow_log(place, stop, progress) : audit::audit_log(place);
    // Last, since the device may have moved meanwhile.
    if (result.report.cut_short.empty()) result.is_the_pools = is_the_pools(device, place);
  } catch (const std::runtime_error& error) {
    result.error = error.what();
  }
  return result;
}

std::vector<DeviceAudit> audit_devices(const Common& common, const AuditOptions& options,
                                       const cluster::Config& config, std::span<const DeviceIndex> devices) {
  std::optional<BlockedSignals> stops;
  if (options.follow) stops = BlockedSignals{SIGINT, SIGTERM};

  std::stop_source stop;
  std::vector<std::future<DeviceAudit>> audits;
  for (const DeviceIndex device : devices) {
    audits.push_back(std::async(std::launch::async, audit_device, common, options, device, std::cref(config),
                                stop.get_token()));
  }
  if (stops) {
    fmt::print(stderr, "Following the log. Ctrl-C ends the audit and prints its result.\n");
    // One that ends by itself has failed, and should not wait hours to say so.
    const auto has_ended = [](const auto& audit) { return audit.wait_for(0s) == std::future_status::ready; };
    while (std::ranges::none_of(audits, has_ended) && !stops->wait(50ms)) continue;
    stop.request_stop();
  }
  std::vector<DeviceAudit> results;
  std::ranges::transform(audits, std::back_inserter(results), [](auto& audit) { return audit.get(); });
  return results;
}

// The pool may have grown meanwhile, and may have devices that this folder has never heard of.
void audit_other_devices(const Common& common, cluster::Config config, std::vector<DeviceAudit>& results) {
  const size_t audited = config.devices.size();
  try {
    config = cluster::load_config(common.dir);
  } catch (const std::exception&) {  // hours of following must not be lost to a file that is being edited
  }
  for (size_t index = audited; index < config.devices.size(); ++index) {
    DeviceAudit& result = results.emplace_back(audit_device(common, {}, DeviceIndex{} + index, config, {}));
    result.report.fell_behind |= !result.report.from_start;
  }
  for (const DeviceIndex device :
       policy_if_known(config).unlisted(std::max(audited, config.devices.size()))) {
    results.push_back({.device = device, .error = std::string(kUnlisted)});
  }
}

std::vector<DeviceAudit> audit_pool(const Common& common, const AuditOptions& options) {
  const cluster::Config config = cluster::load_config(common.dir);
  std::vector<DeviceAudit> results =
      audit_devices(common, options, config, devices_of(config, options.device));
  if (!options.device) audit_other_devices(common, config, results);
  return results;
}

std::string_view explain(log::Break gap) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"", "the device came back with new memory", "its disk lost records, by power loss or by removal",
       "the log was reused faster than it was read", "the log is damaged"});
  return kWords.at(raw(gap));
}

void print_text(DeviceAudit& result) {
  const audit::Report& report = result.report;
  const audit::AuditFindings& found = report.findings;
  show_violations(result, found);
  fmt::print("Device {}: ", raw(result.device));
  if (!result.error.empty()) return fmt::print("not read: {}\n", result.error);
  fmt::print("{} records", found.records);
  if (found.records != 0) {
    fmt::print(" from {} ({}) to {}", log::format_time(found.first),
               report.from_start ? "its start" : "the oldest kept", log::format_time(found.last));
  }
  fmt::print("\n  rejected: {}, hosts fenced: {}, slowest fence to free: {:.1f} ms, violations: {}\n",
             found.rejections, found.fences, millis(found.slowest_reclaim), found.violation_count);
  for (const audit::LogGap& gap : report.gaps) {
    fmt::print("  {}: {}\n",
               gap.after == DeviceTime{} ? "Before that" : "After " + log::format_time(gap.after),
               explain(gap.kind));
  }
  for (const std::string& folder : result.set_aside) {
    fmt::print("  Not audited: the earlier log in {}\n", folder);
  }
  if (report.awaiting_sweep != 0) {
    fmt::print("  {} blocks await a sweep, and are not yet overdue\n", report.awaiting_sweep);
  }
  if (!report.cut_short.empty()) {
    fmt::print("  Any later records are missing: {}\n", report.cut_short);
  } else if (!report.caught_up) {
    fmt::print("  The device seems to be stalled, so its newest records may be missing\n");
  }
}

nlohmann::json to_json(const DeviceAudit& result) {
  if (!result.error.empty()) return {{"device", raw(result.device)}, {"error", result.error}};
  const audit::Report& report = result.report;
  const audit::AuditFindings& found = report.findings;
  const auto time = [](DeviceTime stamp) {
    return stamp == DeviceTime{} ? nlohmann::json() : nlohmann::json(log::format_time(stamp));
  };
  auto violations = nlohmann::json::array();
  for (const audit::Violation& violation : found.violations) {
    violations.push_back(
        {{"time", time(violation.stamp)}, {"rule", name_of(violation.rule)}, {"what", violation.what}});
  }
  auto gaps = nlohmann::json::array();
  for (const audit::LogGap& gap : report.gaps) {
    gaps.push_back({{"after", time(gap.after)}, {"kind", name_of(gap.kind)}});
  }
  nlohmann::json json = {{"device", raw(result.device)},
                         {"records", found.records},
                         {"from", time(found.first)},
                         {"to", time(found.last)},
                         {"from_start", report.from_start},
                         {"caught_up", report.caught_up},
                         {"rejections", found.rejections},
                         {"fences", found.fences},
                         {"slowest_fence_to_free_ms", millis(found.slowest_reclaim)},
                         {"awaiting_sweep", report.awaiting_sweep},
                         {"gaps", gaps},
                         {"set_aside", result.set_aside},
                         {"violations", found.violation_count},
                         {"first_violations", violations}};
  if (!report.cut_short.empty()) json["error"] = report.cut_short;
  return json;
}

int run(const Common& common, const AuditOptions& options) {
  std::vector<DeviceAudit> results = audit_pool(common, options);
  uint64_t violations = 0;
  std::vector<unsigned> incomplete;
  auto devices = nlohmann::json::array();
  for (DeviceAudit& result : results) {
    violations += result.report.findings.violation_count;
    // Following is for seeing every record.
    if (!result.error.empty() || !result.is_the_pools || !result.report.caught_up ||
        (options.follow && result.report.fell_behind)) {
      incomplete.push_back(raw(result.device));
    }
    common.json ? devices.push_back(to_json(result)) : print_text(result);
  }
  const bool held = violations == 0 && incomplete.empty();
  if (common.json) {
    fmt::print(
        "{}",
        to_line(
            {{"held", held}, {"violations", violations}, {"incomplete", incomplete}, {"devices", devices}}));
  } else if (violations != 0) {
    fmt::print("The audit FAILED. Violations: {}. `tenure log --block B` shows a block's history.\n",
               violations);
  } else if (!incomplete.empty()) {
    fmt::print("The audit is INCOMPLETE: it found no violation, but missed records of device {}.\n",
               fmt::join(incomplete, ", "));
  } else {
    fmt::print("The promises held.\n");
  }
  return held ? 0 : 1;
}

void declare(CLI::App& app, AuditOptions& options) {
  app.add_flag("--follow", options.follow, "Go on with what the devices write, until Ctrl-C or SIGTERM");
  add_device(app, options.device);
}

const Command kAudit("audit", "Replay the access log against the promises; exit 0 only if they held", run,
                     declare);

}  // namespace
}  // namespace tenure::cli
