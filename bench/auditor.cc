#include "bench/auditor.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

namespace tenure::bench {

void Auditor::follow(DeviceIndex device, const std::filesystem::path& folder) {
  if (std::ranges::any_of(followers_,
                          [&](const Follower& f) { return f.device == device && f.thread.joinable(); })) {
    return;
  }
  Follower& follower = followers_.emplace_back(Follower{device});
  follower.thread = std::jthread([&follower, folder](const std::stop_token& stop) {
    setpriority(PRIO_PROCESS, gettid(), 19);
    try {
      follower.report = audit::follow_log(folder, stop);
    } catch (const std::exception& error) {
      follower.error = error.what();
    }
  });
}

void Auditor::finish(DeviceIndex device) {
  for (Follower& follower : followers_) {
    if (follower.device == device) follower.thread = {};
  }
}

void Auditor::conclude(Results& results) {
  constexpr size_t kMostShown = 5;
  for (Follower& follower : followers_) follower.thread.request_stop();
  AuditResult sum;
  for (Follower& follower : followers_) {
    follower.thread = {};
    const audit::AuditFindings& findings = follower.report.findings;
    sum.records += findings.records;
    sum.rejections += findings.rejections;
    sum.violations += findings.violation_count;
    sum.whole &= follower.report.from_start && !follower.report.fell_behind && follower.report.caught_up;
    const unsigned device = raw(follower.device);
    if (!follower.error.empty()) {
      results.problems.push_back(fmt::format("the audit of device {} failed: {}", device, follower.error));
    }
    for (const audit::Violation& violation :
         std::span(findings.violations).first(std::min(findings.violations.size(), kMostShown))) {
      results.problems.push_back(
          fmt::format("audit of device {}: {}: {}", device, name_of(violation.rule), violation.what));
    }
  }
  results.audit = sum;
}

}  // namespace tenure::bench
