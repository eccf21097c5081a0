// How a user gets a keeper where none runs.
#pragma once

#include "client/cache/keeper_link.h"

namespace tenure::cache {

// The command that stands for the user's having no wish of its own, so that the agent is asked first. A
// binding that has another may change this before it opens a cache.
std::vector<std::string>& usual_keeper_command();

// Has a keeper started first if none listens. Several users may do so at once: a lock lets one keeper stay.
std::unique_ptr<KeeperLink> reach_keeper(const std::filesystem::path& agent_socket,
                                         const std::vector<std::string>& command, Duration timeout,
                                         const Interrupted& interrupted);

}  // namespace tenure::cache
