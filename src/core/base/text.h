// Words and numbers as people type them.
#pragma once

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tenure {

inline std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n\v\f";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kSpace)));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

inline std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return lower;
}

// The text in a field that is padded with zeros.
inline std::string unpadded(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

// Nothing unless all of `text` is one decimal number that fits.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

struct Interval {
  uint64_t first = 0;
  uint64_t last = 0;
};

// "512-1023" or "7". Nothing unless it runs upwards and ends below `limit`.
inline std::optional<Interval> parse_interval(std::string_view text, uint64_t limit) {
  const size_t dash = text.find('-');
  const auto first = parse_number<uint64_t>(trimmed(text.substr(0, dash)));
  const auto last =
      dash == std::string_view::npos ? first : parse_number<uint64_t>(trimmed(text.substr(dash + 1)));
  if (!first || !last || *first > *last || *last >= limit) return std::nullopt;
  return Interval{*first, *last};
}

}  // namespace tenure
