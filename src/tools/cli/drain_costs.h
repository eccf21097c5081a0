// What a drain has cost the caches, as their keepers tell the devices.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "control/pool/operator.h"

namespace tenure::cli {

using DrainReports = std::map<Head, DrainReport>;
DrainReports drain_reports(const control::PoolStatus& status);

struct DrainCost {
  nlohmann::json counts;  // null if no cache has told of any
  std::string sentences;  // each with a space before it
};

DrainCost cost_of_host_drain(const DrainReport& report);
DrainCost cost_of_device_drain(const control::PoolStatus& before, const DrainReports& after);

}  // namespace tenure::cli
