// The one process on a host that holds the cache's claims and gives out room for new values. It never reads
// a value's bytes, and no get or delete waits for it.
#pragma once

#include "core/config/accounts.h"

namespace tenure::cache {

// Serves until SIGTERM or SIGINT, and then leaves the values to the next keeper. It also ends once its socket
// is removed. A keeper that is started on demand detaches, ends when it is empty and unused, and makes way
// for a service. Throws if a service runs already. That of a host that `is_member` inherits from the start,
// and any other once a shared cache has been opened. REQUIRES: the process has no other thread.
void run_keeper(const cluster::AgentSocket& named_socket, bool on_demand, bool is_member = false);

}  // namespace tenure::cache
