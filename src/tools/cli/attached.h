// Waiting for hosts to join a pool.
#pragma once

#include "control/pool/read.h"
#include "core/config/config.h"
#include "core/runtime/task.h"

namespace tenure::cli {

// Ends once every device answers. Throws if one that answers does not serve the memory that `config` names on
// this machine, or after `patience`.
Task<> until_own_devices_answer(Runtime& runtime, cluster::Config config, Duration patience);

// Ends once each of `config.hosts` has an agent that beats on every device, or is banned. After `patience`,
// throws, and says what is missing.
Task<> until_attached(Runtime& runtime, cluster::Config config, Duration patience);

// Whether the server that gave `heads` has the memory which this folder names.
bool is_own(const cluster::DeviceConfig& device, const control::Heads& heads);

}  // namespace tenure::cli
