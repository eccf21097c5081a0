// The bytes of data that a device has loaded and stored for each head, since its server started.
#pragma once

#include <array>
#include <map>

#include "core/base/units.h"

namespace tenure {

enum class Flow : uint8_t { kRead, kWrite };
inline constexpr std::array kFlowNames = {"read", "write"};

using TrafficByHead = std::map<Head, std::array<uint64_t, kFlowNames.size()>>;

}  // namespace tenure
