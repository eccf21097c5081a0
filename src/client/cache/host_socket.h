// A host's cache lies beside its agent's socket, so all of its processes must find that socket in one folder.
#pragma once

#include "core/config/accounts.h"

namespace tenure::cache {

// Where that socket really lies, and whose it may be. Unavailable if there is none or it is a stranger's, and
// std::invalid_argument if the name does not reveal the agent's folder.
cluster::AgentSocket real_socket(cluster::AgentSocket named);

}  // namespace tenure::cache
