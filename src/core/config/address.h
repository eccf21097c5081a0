// Network addresses as the configuration spells them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tenure::cluster {

struct HostPort {
  std::string host;  // a name or a number; IPv6 without its brackets
  uint16_t port = 0;
};

// "10.0.0.5:7400", "pool-a:7400" or "[::1]:7400". Throws std::invalid_argument.
HostPort parse_address(std::string_view text);
// The same, but port 0 stands for any free port.
HostPort parse_listen_address(std::string_view text);
bool is_loopback(const HostPort& address);  // by its spelling alone
std::string format_address(const HostPort& address);

}  // namespace tenure::cluster
