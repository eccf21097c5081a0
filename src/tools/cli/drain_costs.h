// What a drain has cost the caches, as their keepers tell the devices.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "control/pool/operator.h"
#include "core/protocol/drain_report.h"

namespace tenure::cli {

using DrainReports = std::map<Head, DrainReport>;
// By those of the devices that answered for `status`.
Task<DrainReports> read_drain_reports(control::Operator& pool, const control::PoolStatus& status);

struct DrainCost {
  nlohmann::json counts;  // null if no cache has told of any
  std::string sentences;  // each with a space before it
};

// For a drain whose keeper has died, with the values that it had left.
DrainReport cut_short(DrainReport report);
DrainCost cost_of_host_drain(const DrainReport& report);
DrainCost cost_of_device_drain(const DrainReports& before, const DrainReports& after,
                               const control::PoolStatus& status);

}  // namespace tenure::cli
