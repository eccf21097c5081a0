// Finds a device's log: on this machine, or else over the device's authenticated connection.
#pragma once

#include "core/config/config.h"
#include "device/log/place.h"

namespace tenure::cli {

// The result is for one thread. It waits for `patience` whenever a device that has answered stops answering.
// Throws std::runtime_error, with the next step, if the log is neither here nor within reach.
log::Place find_log(const cluster::Config& config, DeviceIndex device, Duration patience = 5s);

}  // namespace tenure::cli
