#include "device/log/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/compile.h>

#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/duration.h"

namespace tenure::log {
namespace {

// Through the C library, since Abseil does not know a TZ such as JST-9. `shown` is a local clock's reading,
// in UTC.
absl::Time from_local(absl::Time shown) {
  std::tm fields = absl::ToTM(shown, absl::UTCTimeZone());
  fields.tm_isdst = -1;
  return absl::FromTimeT(std::mktime(&fields)) + (shown - absl::FromTimeT(absl::ToTimeT(shown)));
}

absl::CivilDay local_day(absl::Time time) {
  const std::time_t seconds = absl::ToTimeT(time);
  std::tm fields{};
  tzset();
  localtime_r(&seconds, &fields);
  return absl::ToCivilDay(absl::FromTM(fields, absl::UTCTimeZone()), absl::UTCTimeZone());
}

std::optional<absl::Time> parse_dated(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime("@%s", text, &time, nullptr)) return time;
  for (const std::string format : {"%F %H:%M:%E*S", "%F %H:%M", "%F"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) return from_local(time);
    if (absl::ParseTime(format + " %Ez", text, &time, nullptr)) return time;
  }
  return std::nullopt;
}

std::optional<absl::Time> parse_moment(std::string text, absl::Time now) {
  const absl::CivilDay today = local_day(now);
  if (text == "now") return now;
  if (text == "today" || text == "yesterday")
    return parse_dated(absl::FormatCivilTime(today - (text == "today" ? 0 : 1)));
  text = absl::StrReplaceAll(text, {{"utc", "z"}, {"t", " "}});
  if (text.find(':') > 2) return parse_dated(text);
  // The latest such time of day. In another zone it may be another date.
  for (absl::CivilDay day = today + 2; day >= today - 3; --day) {
    const std::optional<absl::Time> time = parse_dated(absl::FormatCivilTime(day) + " " + text);
    if (!time || *time <= now) return time;
  }
  return std::nullopt;
}

}  // namespace

std::string escape_controls(std::string_view json) {
  static const auto kEscapes = [] {
    constexpr std::array<std::pair<unsigned, unsigned>, 5> kRanges = {
        {{0x7F, 0x9F}, {0x61C, 0x61C}, {0x200E, 0x200F}, {0x2028, 0x202E}, {0x2066, 0x2069}}};
    std::vector<std::pair<std::string, std::string>> escapes;
    for (const auto& [first, last] : kRanges) {
      for (unsigned code = first; code <= last; ++code) {
        const std::string escape = fmt::format("\\u{:04x}", code);
        escapes.emplace_back(nlohmann::json::parse('"' + escape + '"'), escape);
      }
    }
    return escapes;
  }();
  return absl::StrReplaceAll({json.data(), json.size()}, kEscapes);
}

std::string quoted(std::string_view text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(text, is_plain)) return fmt::format("\"{}\"", text);
  return escape_controls(nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string format_time(DeviceTime time) {
  // The calendar is slow, and successive records share their second.
  thread_local std::optional<std::chrono::sys_seconds> second;
  thread_local std::string calendar;
  time = std::max(time, DeviceTime{});
  if (const auto wanted = std::chrono::floor<std::chrono::seconds>(time); second != wanted) {
    second = wanted;
    calendar = absl::FormatTime("%FT%T", absl::FromChrono(time), absl::UTCTimeZone());
  }
  return fmt::format(FMT_COMPILE("{}.{:09}Z"), calendar, (time - *second).count());
}

std::string format_owner(Owner owner) {
  switch (owner.state()) {
    case BlockState::kOffered:
      return fmt::format(FMT_COMPILE("offered to head {} inc {}"), raw(owner.head()),
                         owner.incarnation_bits());
    case BlockState::kOwned:
      return fmt::format(FMT_COMPILE("head {} inc {} slot {}"), raw(owner.head()), owner.incarnation_bits(),
                         raw(owner.slot()));
    default:
      return owner == Owner() ? "free" : fmt::format("invalid word {:#x}", owner.bits());
  }
}

std::string format_caller(const Record& record) {
  switch (record.role) {
    case Role::kManager:
      return record.head == kOperator ? "operator" : fmt::format("manager {}", raw(record.head));
    case Role::kAgent:
      return fmt::format(FMT_COMPILE("head {} inc {} agent"), raw(record.head), raw(record.incarnation));
    case Role::kWorker:
      return fmt::format(FMT_COMPILE("head {} inc {} slot {}"), raw(record.head), raw(record.incarnation),
                         raw(record.slot));
  }
  return "the device";
}

std::string_view name_of(Role role) {
  constexpr auto kNames = std::to_array<std::string_view>({"device", "manager", "agent", "worker"});
  return kNames[raw(role) < kNames.size() ? raw(role) : 0];
}

std::optional<std::chrono::duration<double>> parse_age(std::string_view text) {
  const std::string typed = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  return parse_duration(std::string(absl::StripSuffix(absl::StripPrefix(typed, "-"), "ago")));
}

DeviceTime parse_time(std::string_view text, DeviceTime now) {
  constexpr size_t kLongest = 64;
  constexpr Duration kMostClockError = 15min;  // a time may be copied from another machine's output
  const std::string typed = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  if (typed.size() <= kLongest) {
    const auto age = parse_age(typed);
    const auto time = age ? absl::FromChrono(now) - absl::Seconds(age->count())
                          : parse_moment(typed, absl::FromChrono(now));
    if (time && *time > absl::FromChrono(now + kMostClockError)) {
      throw std::invalid_argument(fmt::format("\"{}\" is in the future; {}", text,
                                              typed.starts_with('@')
                                                  ? "@ takes seconds since 1970, not milliseconds"
                                                  : "check the date and the zone"));
    }
    if (time) return absl::ToChronoTime(std::max(*time, absl::UnixEpoch()));
  }
  throw std::invalid_argument(fmt::format(
      "\"{:.64}\" is not a time; give an age such as 90s, 10m, 2h or 1d, or a moment such as 03:15 or "
      "2027-01-05T03:15:00Z",
      text));
}

}  // namespace tenure::log
