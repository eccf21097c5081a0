#include "core/config/address.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "core/base/text.h"

namespace tenure::cluster {
namespace {

HostPort parse(std::string_view text, uint16_t lowest_port) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const auto port = parse_number<uint16_t>(colon == std::string_view::npos ? "" : text.substr(colon + 1));
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const std::string_view marks = bracketed ? ".:%" : ".-_";
  const bool plain = std::all_of(host.begin(), host.end(), [marks](unsigned char c) {
    return std::isalnum(c) != 0 || marks.find(static_cast<char>(c)) != std::string_view::npos;
  });

  if (host.empty() || !plain || !port || *port < lowest_port) {
    throw std::invalid_argument(fmt::format(
        "\"{}\" is not an address: write HOST:PORT, as in 10.0.0.5:7400, with a port from 1 to 65535", text));
  }
  return {.host = std::string(host), .port = *port};
}

}  // namespace

HostPort parse_address(std::string_view text) { return parse(text, 1); }
HostPort parse_listen_address(std::string_view text) { return parse(text, 0); }

bool is_loopback(const HostPort& address) {
  const bool numeric = address.host.find_first_not_of("0123456789.") == std::string::npos;
  return (numeric && address.host.starts_with("127.")) || address.host == "::1" ||
         address.host == "localhost";
}

std::string format_address(const HostPort& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace tenure::cluster
