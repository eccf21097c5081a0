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

// A keeper that has restarted since may count from 0, and one whose host was fenced counts on.
DrainReport::Dropped counted_in(const control::PoolStatus& status, Head head, uint32_t series) {
  DrainReport::Dropped most;
  const auto note = [&](const control::WorkerStatus& worker) {
    if (worker.head != head || !worker.drains || worker.drains->series != series) return;
    most.without_room = std::max(most.without_room, worker.drains->by_devices.without_room);
    most.out_of_reach = std::max(most.out_of_reach, worker.drains->by_devices.out_of_reach);
  };
  for (const control::DeviceStatus& device : status.devices) {
    std::ranges::for_each(device.workers, note);
    std::ranges::for_each(device.former_workers, note);
  }
  return most;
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

DrainCost cost_of_device_drain(const control::PoolStatus& before, const DrainReports& after) {
  // A device that was away may have an older one.
  const auto rise = [](uint32_t from, uint32_t to) { return to >= from ? to - from : 0; };
  DrainReport::Dropped sum;
  for (const auto& [head, report] : after) {
    const DrainReport::Dropped earlier = counted_in(before, head, report.series);
    sum.without_room += rise(earlier.without_room, report.by_devices.without_room);
    sum.out_of_reach += rise(earlier.out_of_reach, report.by_devices.out_of_reach);
  }
  return after.empty() ? DrainCost() : cost_of(sum, "cached", "device");
}

}  // namespace tenure::cli
