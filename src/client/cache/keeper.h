// The one process on a host that holds the cache's claims and gives out room for new values. It never reads
// a value's bytes, and no get or delete waits for it.
#pragma once

#include "core/config/accounts.h"

namespace tenure::cache {

// Serves until SIGTERM or SIGINT, and then leaves the values to the next keeper. It also ends once its socket
// is removed. A keeper that is started on demand detaches, ends when it is empty and unused, and makes way
// for a service. Throws if a service runs already. REQUIRES: the process has no other thread.
void run_keeper(const cluster::AgentSocket& named_socket, bool on_demand);

}  // namespace tenure::cache
