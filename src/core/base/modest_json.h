// Parsed JSON takes up to eighty times its text, and copying or printing it recurses. So whatever another
// party sends is measured first.
#pragma once

#include <string_view>

namespace tenure {

// Whether it nests only a little, and has at most about so many values. It need not be valid.
constexpr bool is_modest_json(std::string_view text, size_t most_values) {
  constexpr int kMostDepth = 32;
  int depth = 0;
  size_t values = 0;
  bool quoted = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char next = text[at];
    if (next == '\\') ++at;
    if (next == '"') quoted = !quoted;
    if (quoted) continue;
    const bool opens = next == '[' || next == '{';
    if (next == ']' || next == '}') --depth;
    if (opens && ++depth > kMostDepth) return false;
    if ((opens || next == ',') && ++values > most_values) return false;
  }
  return true;
}

}  // namespace tenure
