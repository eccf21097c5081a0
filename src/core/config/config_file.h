// cluster.toml as text: what reads it, and what writes it.
#pragma once

#include "core/config/config.h"

namespace tenure::cluster {

inline constexpr int kConfigVersion = 1;

// The folder with its links resolved, so that every spelling of it means the same cluster.
Path canonical_folder(const Path& dir);

// As load_config, had the file this text.
Config parse_config(const Path& dir, std::string_view text);

// Throws if `after` marks a device of `before` as removed only because an entry above it was deleted.
// That keeps the device in service. It cannot tell in every case, so no claim may depend on it.
void check_edit(const Config& before, const Config& after);

// Replaces the file. It holds no secret, and workers of any user may read it.
void write_config(const Path& dir, std::string_view text);

// A pool's blocks, shared among its devices. Throws std::invalid_argument past the limits.
std::vector<BlockCount> split_pool(BlockCount blocks, unsigned devices);

// Each gives a section of the file. Empty and zero fields are left to their defaults.
std::string render(const Config& config);  // the whole file
std::string render(const DeviceConfig& device);
std::string render(const ManagerConfig& manager);
std::string render(const HostConfig& host);

// Throws std::invalid_argument unless `name` can name a host, and a folder for it.
void check_host_name(std::string_view name);

}  // namespace tenure::cluster
