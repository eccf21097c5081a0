// What a daemon answers to one HTTP request.
#pragma once

#include <string>

namespace tenure::monitor {

struct Page {
  std::string body;
  std::string type = "text/plain; charset=utf-8";
  int status = 200;
};

inline constexpr int kUnavailable = 503;

inline Page error_page(int status, const std::string& why) { return {.body = why + "\n", .status = status}; }

}  // namespace tenure::monitor
