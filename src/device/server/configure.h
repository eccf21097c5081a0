// What cluster.toml says of one device, as the options of its server.
#pragma once

#include "core/config/config.h"
#include "device/server/pool.h"

namespace tenure::server {

// Throws std::invalid_argument if there is no such device.
PoolOptions options_for(const cluster::Config& config, unsigned index);

// The other devices of this machine. One at another address is known by its memory file.
std::vector<unsigned> neighbours_of(const cluster::Config& config, unsigned index);
uint64_t memory_budget_for(const cluster::Config& config, unsigned index);
bool overcommits(const cluster::Config& config, unsigned index);

DeviceFile file_for(const cluster::Config& config, unsigned index);

}  // namespace tenure::server
