// Audits the log in a device's folder. For a pool, call it for each device, on a thread each.
#pragma once

#include <functional>
#include <stop_token>

#include "device/log/reader.h"
#include "tools/audit/checker.h"

namespace tenure::audit {

// A break between two records.
struct LogGap {
  log::Break kind{};
  DeviceTime after{};  // the last record before it
};

struct Report {
  AuditFindings findings;  // damage counts among the violations
  std::vector<LogGap> gaps;
  bool from_start = false;   // it began with new memory, and not at a point that trimming left
  bool fell_behind = false;  // the ring overtook it, so there are records in its range that it did not see
  bool caught_up = false;    // it saw everything from before it was called or, if following, stopped
  BlockCount awaiting_sweep = 0;  // at the end; none of them overdue
  std::string cut_short;          // why a follower could read no further

  bool held() const { return findings.violation_count == 0; }
};

// Audits what the log has now. Throws if `place` has no readable log.
Report audit_log(const log::Place& place);

// The same, but it goes on with what the device writes, across its restarts, until `stop` is requested and it
// has caught up with that moment. `progress` is called on this thread, about ten times a second. If the
// log goes out of reach, it reports what it has seen.
Report follow_log(const log::Place& place, const std::stop_token& stop,
                  const std::function<void(const Report&)>& progress = {});

}  // namespace tenure::audit
