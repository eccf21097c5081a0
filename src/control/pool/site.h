// Where the pool's devices are.
#pragma once

#include <vector>

#include "core/config/config.h"
#include "core/config/keys.h"
#include "core/protocol/roll.h"

namespace tenure::control {

struct Site {
  Endpoint endpoint;  // as workers reach it
  PoolBlock first_block = 0;
  BlockCount blocks = 0;
  bool removed = false;

  Endpoint tcp() const { return {endpoint.address, "", endpoint.range}; }  // as daemons and commands do
  bool operator==(const Site&) const = default;
};

inline ServerName server_name(std::string_view address) {
  return server_name_from(cluster::fingerprint(address));
}

// By DeviceIndex.
inline std::vector<Site> sites_of(const cluster::Config& config) {
  std::vector<Site> sites;
  sites.reserve(config.devices.size());
  for (const cluster::DeviceConfig& device : config.devices) {
    sites.push_back({{device.address, device.ring_socket, {device.first_block, device.blocks}},
                     device.first_block,
                     device.blocks,
                     device.removed});
  }
  return sites;
}

}  // namespace tenure::control
