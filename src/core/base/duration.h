// Lengths of time as people type them.
#pragma once

#include <chrono>
#include <optional>
#include <string_view>

namespace tenure {

// "500ms", "1.5 h", "2 days", "1h30m". Every number needs its unit. It may be too long for a Duration.
std::optional<std::chrono::duration<double>> parse_duration(std::string_view text);

}  // namespace tenure
