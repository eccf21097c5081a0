// Records in words, for people.
#pragma once

#include <string>

#include "device/log/record.h"

namespace tenure::log {

std::string format_time(DeviceTime time);         // "2027-01-05T03:04:05.123456789Z"
std::string format_owner(Owner owner);            // "free", "head 3 inc 2 slot 1", "offered to head 3 inc 2"
std::string format_caller(const Record& record);  // "head 3 inc 2 slot 1", "head 3 inc 2 agent", "manager 0"
std::string_view name_of(Role role);

// JSON's own escapes stop at U+001F. This adds the other characters that drive a terminal or reorder its
// text.
std::string escape_controls(std::string_view json);
// In JSON's quotes, and safe on a terminal. Bytes that are not UTF-8 become U+FFFD.
std::string quoted(std::string_view text);

// "90s", "10m", "1h30m" or "2 days ago", back from `now`; a date, a time of day or both, as ISO 8601 has
// them; or "@" and Unix seconds. A time without a zone is local. Throws std::invalid_argument.
DeviceTime parse_time(std::string_view text, DeviceTime now);
std::optional<std::chrono::duration<double>> parse_age(std::string_view text);  // nothing if it is none

}  // namespace tenure::log
