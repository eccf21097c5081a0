#include "tools/cli/drain_costs.h"

#include <fmt/core.h>

#include "control/pool/within.h"
#include "core/config/keeper_file.h"

namespace tenure::cli {

Task<DrainReports> read_drain_reports(control::Operator& pool, const control::PoolStatus& status) {
  std::vector<Task<std::optional<control::Loaded<DrainReport>>>> reads;
  for (size_t device = 0; device < status.devices.size(); ++device) {
    control::ManagerPort& port = pool.port(DeviceIndex{} + device);
    if (!status.devices[device].heads.ok() || !port.reader.features().has(Feature::kEvictionCounts)) continue;
    reads.push_back(control::within(pool.runtime(), control::Operator::kTimeout,
                                    control::read_region(port.reader, port.layout.drain_reports, kMaxHeads)));
  }
  DrainReports reports;
  for (auto& read : reads) {
    const auto loaded = co_await read;
    for (Head head{}; loaded && raw(head) < loaded->records.size(); head = head + 1)
      reports[head].merge(loaded->records[raw(head)]);
  }
  co_return reports;
}

DrainReport cut_short(DrainReport report) {
  report.shared.out_of_reach = beyond(report.had, uint64_t{report.passed_on} + report.shared.without_room);
  ++report.host_drains;
  return report;
}

DrainCost cost_of_host_drain(const DrainReport& report) {
  if (report.host_drains == 0) return {};
  if (report.is_leaving()) {
    return {.sentences = fmt::format(" Its cache has passed {} of its {} shared values on so far.",
                                     report.passed_on, report.had)};
  }
  DrainCost cost{{{"passed_on", report.passed_on},
                  {"dropped_without_room", report.shared.without_room},
                  {"dropped_out_of_reach", report.shared.out_of_reach},
                  {"dropped_private", report.unshared}},
                 fmt::format(" Its cache had {} shared values, and passed {} shared values on.", report.had,
                             report.passed_on)};
  const auto say = [&cost](uint32_t count, std::string_view what) {
    if (count > 0) cost.sentences += fmt::format(" Dropped {} {}.", count, what);
  };
  say(report.shared.without_room, "shared values for which no other member had room");
  say(report.shared.out_of_reach, "shared values because a device or a keeper was out of reach");
  say(report.unshared, "values of private namespaces");
  return cost;
}

DrainCost cost_of_device_drain(const DrainReports& before, const DrainReports& after,
                               const control::PoolStatus& status) {
  const auto may_not_count = [](const control::DeviceStatus& device) {
    return std::ranges::any_of(device.workers, [](const control::WorkerStatus& worker) {
      return worker.name == kCacheKeeperName && worker.version != TENURE_VERSION;
    });
  };
  if (before.empty() || after.empty() || std::ranges::any_of(status.devices, may_not_count)) {
    return {
        .sentences =
            " What the caches evicted is not known: a device or a keeper is away, or has another version."};
  }
  uint64_t evicted = 0;
  for (const auto& [head, report] : after) evicted += beyond(report.evicted, before.at(head).evicted);
  return {{{"dropped_without_room", evicted}},
          evicted == 0 ? "" : fmt::format(" Dropped {} cached values meanwhile, for lack of room.", evicted)};
}

}  // namespace tenure::cli
