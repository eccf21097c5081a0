// What `tenure log`, `events`, `who` and `audit` share.
#pragma once

#include "control/pool/policy.h"
#include "core/config/config.h"
#include "device/log/search.h"
#include "tools/cli/command.h"

namespace tenure::cli {

void add_since(CLI::App& app, log::Query& query);
void add_device(CLI::App& app, std::optional<unsigned>& device);

// That one, or all. It tells stderr of any that it leaves out: those that were removed, and have no log here.
std::vector<DeviceIndex> devices_of(const cluster::Config& config, std::optional<unsigned> device);
DeviceIndex device_with(const cluster::Config& config, PoolBlock block);

// Whether a removed device's log, which ends then, has all of its records from `since` on. A copy looks like
// the log of a device that died, so it must reach the removal. If not, this tells stderr why, and what to do.
bool reaches_removal(const control::Policy& policy, DeviceIndex device, DeviceTime since,
                     std::optional<DeviceTime> log_end);

struct Searched {
  // False if a log could not be read, is damaged, lags behind its device, or lacks records since the query's
  // `since`.
  bool whole = true;
  std::optional<DeviceTime> kept_from;  // the latest time before which a log has been overwritten
};

// Gives the hits to `visit` until it returns false, and tells stderr of whatever it could not read.
Searched search_logs(const cluster::Config& config, std::span<const DeviceIndex> devices,
                     const log::Query& query, const std::function<bool(const log::Search::Hit&)>& visit);

// Prints the records that pass `keep`, a line each, and returns the exit code.
int print_records(const Common& common, const cluster::Config& config, std::span<const DeviceIndex> devices,
                  const log::Query& query, bool (*keep)(const log::Record&) = nullptr);

}  // namespace tenure::cli
