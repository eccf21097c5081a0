// A pool's status as operators see it: by host, over all devices. docs/policy.md describes each field.
#pragma once

#include <nlohmann/json.hpp>

#include "control/pool/pool_client.h"
#include "control/pool/reports.h"

namespace tenure::control {

// `reports` is by device, or empty.
nlohmann::json summarize(const cluster::Config& config, const PoolStatus& pool,
                         std::span<const DeviceReport> reports = {});

// Reads the pool and the devices' reports at once, and summarizes them. `status`, if given, gets the reading.
Task<nlohmann::json> read_summary(PoolView& view, Duration timeout = Operator::kTimeout,
                                  PoolStatus* status = nullptr);

template <typename T>
nlohmann::json or_null(const std::optional<T>& value) {
  return value ? nlohmann::json(*value) : nlohmann::json();
}

}  // namespace tenure::control
