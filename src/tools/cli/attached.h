// Waiting for hosts to join a pool.
#pragma once

#include "core/config/config.h"
#include "core/runtime/task.h"

namespace tenure::cli {

// Ends once every device answers. Throws if one that answers does not serve the memory that `config` names on
// this machine, or after `patience`.
Task<> until_own_devices_answer(Runtime& runtime, cluster::Config config, Duration patience);

// Ends once each of `config.hosts` has an agent that beats on every device, or is banned. After `patience`,
// throws, and says what is missing.
Task<> until_attached(Runtime& runtime, cluster::Config config, Duration patience);

}  // namespace tenure::cli
