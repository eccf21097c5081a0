#include "tools/cli/drain_costs.h"

#include <fmt/core.h>

namespace tenure::cli {
namespace {

DrainCost cost_of(DrainReport::Dropped dropped, std::string_view what, std::string_view taker) {
  DrainCost cost{
      {{"dropped_without_room", dropped.without_room}, {"dropped_out_of_reach", dropped.out_of_reach}}};
  if (dropped.without_room > 0) {
    cost.sentences += fmt::format(" Dropped {} {} values for which no other {} had room.",
                                  dropped.without_room, what, taker);
  }
  if (dropped.out_of_reach > 0) {
    cost.sentences += fmt::format(" Dropped {} {} values because a device or a keeper was out of reach.",
                                  dropped.out_of_reach, what);
  }
  return cost;
}

}  // namespace

// A device that was away may have an older one.
DrainReports drain_reports(const control::PoolStatus& status) {
  const auto progress = [](const DrainReport& report) {
    return std::tuple(report.host_drains, report.by_devices.without_room, report.by_devices.out_of_reach);
  };
  DrainReports reports;
  for (const control::DeviceStatus& device : status.devices) {
    for (const control::WorkerStatus& worker : device.workers) {
      if (worker.drains)
        reports[worker.head] = std::ranges::max(reports[worker.head], *worker.drains, {}, progress);
    }
  }
  return reports;
}

DrainCost cost_of_host_drain(const DrainReport& report) {
  if (report.host_drains == 0) return {};
  if (report.is_leaving()) return {.sentences = " Its cache is still passing its shared values on."};
  DrainCost cost = cost_of(report.shared, "shared", "member");
  cost.counts["passed_on"] = report.passed_on;
  cost.counts["dropped_private"] = report.unshared;
  cost.sentences.insert(0, fmt::format(" Its cache passed {} shared values on.", report.passed_on));
  if (report.unshared > 0)
    cost.sentences += fmt::format(" Dropped {} values of private namespaces.", report.unshared);
  return cost;
}

DrainCost cost_of_device_drain(const DrainReports& before, const DrainReports& after) {
  // A device that was away may have an older one.
  const auto rise = [](uint32_t from, uint32_t to) { return to >= from ? to - from : 0; };
  DrainReport::Dropped sum;
  for (const auto& [head, report] : after) {
    // A keeper that has restarted meanwhile may count from 0.
    const bool counts_on = before.contains(head) && before.at(head).series == report.series;
    const DrainReport::Dropped earlier = counts_on ? before.at(head).by_devices : DrainReport::Dropped();
    sum.without_room += rise(earlier.without_room, report.by_devices.without_room);
    sum.out_of_reach += rise(earlier.out_of_reach, report.by_devices.out_of_reach);
  }
  return after.empty() ? DrainCost() : cost_of(sum, "cached", "device");
}

}  // namespace tenure::cli
