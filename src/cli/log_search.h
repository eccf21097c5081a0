// What `tenure log`, `events`, `who` and `audit` share.
#pragma once

#include "cli/command.h"
#include "cluster/config.h"
#include "log/search.h"

namespace tenure::cli {

void add_since(CLI::App& app, DeviceTime& since);
void add_device(CLI::App& app, std::optional<unsigned>& device);

// That one, or all.
std::vector<DeviceIndex> devices_of(const cluster::Config& config, std::optional<unsigned> device);
DeviceIndex device_with(const cluster::Config& config, PoolBlock block);

// Why a device's log could not be opened, and what to do. `implied`: a block names the device.
std::string explain_unread(DeviceIndex device, const std::exception& error, bool implied = false);

// Gives the hits to `visit` until it returns false, and tells stderr of whatever it could not read.
// Returns whether it read everything.
bool search_logs(const cluster::Config& config, std::span<const DeviceIndex> devices, const log::Query& query,
                 const std::function<bool(const log::Search::Hit&)>& visit);

// Prints the records that pass `keep`, a line each, and returns the exit code.
int print_records(const Common& common, const cluster::Config& config, std::span<const DeviceIndex> devices,
                  const log::Query& query, bool (*keep)(const log::Record&) = nullptr);

}  // namespace tenure::cli
