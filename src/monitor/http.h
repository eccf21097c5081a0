// HTTP messages, by way of cpp-httplib.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "cluster/address.h"

namespace tenure::monitor {

struct Page {
  std::string body;
  std::string type = "text/plain; charset=utf-8";
  int status = 200;
};

inline constexpr int kNotFound = 404;
inline constexpr int kUnavailable = 503;

Page json_page(const nlohmann::json& value);
Page error_page(int status, const std::string& why);

// `request` is the bytes of a request, up to its empty line. Nothing unless it is a well-formed GET or HEAD.
std::optional<std::string> path_of(std::string_view request);
// The bytes of the response: `page`, or the refusal of a request that has no path_of().
std::string respond(std::string_view request, const Page& page);

// Waits for the body of a GET. Throws std::runtime_error.
std::string fetch(const cluster::HostPort& server, const std::string& path);

}  // namespace tenure::monitor
