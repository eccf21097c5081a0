// A pool's status as operators see it: by host, over all devices. docs/policy.md describes each field.
#pragma once

#include <nlohmann/json.hpp>

#include "control/operator.h"

namespace tenure::control {

nlohmann::json summarize(const cluster::Config& config, const PoolStatus& pool);

template <typename T>
nlohmann::json or_null(const std::optional<T>& value) {
  return value ? nlohmann::json(*value) : nlohmann::json();
}

}  // namespace tenure::control
