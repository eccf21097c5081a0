#include "tools/audit/audit.h"

#include <thread>

namespace tenure::audit {
namespace {

class Audit {
 public:
  explicit Audit(const log::Place& place)
      : reader_(place), device_(reader_.device()), checker_(device_, Start::kUnknown) {}

  // Returns false at the end of what the reader knows of.
  bool step() {
    const auto batch = reader_.next();
    if (!batch) return false;
    if (batch->gap != log::Break::kNone) cross(batch->gap);
    checker_.feed(batch->records);
    return true;
  }

  void refresh() {
    reader_.refresh();
    if (reader_.device().first_block != device_.first_block || reader_.device().blocks != device_.blocks) {
      throw std::runtime_error("the device has changed its size; start the audit again");
    }
  }

  const Report& finish() {
    const DeviceTime now = reader_.now();
    // Read on before waiting: the oldest pages are the next to be reused.
    read_to_end();
    refresh();
    report_.caught_up = reader_.catch_up(now);
    read_to_end();
    return report();
  }

  const Report& report() {
    report_.findings = checker_.findings();
    report_.awaiting_sweep = checker_.awaiting_sweep();
    return report_;
  }

 private:
  void read_to_end() {
    while (step()) continue;
  }

  void cross(log::Break gap) {
    const AuditFindings& findings = checker_.findings();
    if (findings.records == 0) report_.from_start = gap == log::Break::kNewMemory;
    if (findings.records != 0 || gap != log::Break::kNewMemory) report_.gaps.push_back({gap, findings.last});
    if (gap == log::Break::kOverrun) report_.fell_behind = true;
    if (gap == log::Break::kDamage) {
      checker_.report({Rule::kLogIntact, findings.last,
                       "the log is damaged here, and neither trimming, a wipe nor power loss explains it"});
    }
    checker_.restart(gap == log::Break::kNewMemory ? Start::kEmpty : Start::kUnknown);
  }

  log::Reader reader_;
  const DeviceInfo device_;
  Checker checker_;
  Report report_;
};

}  // namespace

Report audit_log(const log::Place& place) { return Audit(place).finish(); }

Report follow_log(const log::Place& place, const std::stop_token& stop,
                  const std::function<void(const Report&)>& progress) {
  Audit audit(place);
  try {
    for (Instant next_call{}; !stop.stop_requested();) {
      if (!audit.step()) {
        std::this_thread::sleep_for(10ms);
        audit.refresh();
      }
      if (const Instant now = std::chrono::steady_clock::now(); progress && now >= next_call) {
        progress(audit.report());
        next_call = now + 100ms;
      }
    }
    return audit.finish();
  } catch (const std::runtime_error& error) {
    Report report = audit.report();
    report.caught_up = false;
    report.cut_short = error.what();
    return report;
  }
}

}  // namespace tenure::audit
