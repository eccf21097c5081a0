// Finds a device's log: on this machine, or else over the device's authenticated connection.
#pragma once

#include <stop_token>

#include "control/pool/policy.h"
#include "core/config/config.h"
#include "device/log/place.h"

namespace tenure::cli {

// The result is for one thread. Until `stop`, it waits for `patience` whenever its device stops answering.
// Throws std::runtime_error, with the next step, if the log is neither here nor within reach, or if it is
// unclear which is meant. Tells stderr if it takes one that no device is writing.
log::Place find_log(const cluster::Config& config, DeviceIndex device, Duration patience = 5s,
                    const std::stop_token& stop = {});

// False if it comes from a server that may not answer for the pool, which it then tells stderr. A log on this
// machine is taken for the one that is meant.
bool is_the_pools(DeviceIndex device, const log::Place& place);

// It tells how many devices the pool has, and since when. Empty if no device gives it.
control::Policy policy_if_known(const cluster::Config& config);
inline constexpr std::string_view kUnlisted =
    "the pool has it, but cluster.toml does not; bring that up to date";

// On stderr.
void note(DeviceIndex device, std::string_view what);

}  // namespace tenure::cli
