// `tenure manager`: a Manager with a real disk, clock and network.
#pragma once

#include "cluster/config.h"

namespace tenure::manager {

// Returns on SIGTERM or SIGINT.
void run_daemon(const cluster::Config& config, unsigned index);

}  // namespace tenure::manager
