// An operator's question to the workers of a host, by way of its agent.
#pragma once

#include "client/agent_link/messages.h"
#include "core/net/loop.h"

namespace tenure::agent {

// `topic` is "metrics" or "holdings". The result is that of Daemon::ask_workers.
// Throws std::runtime_error if the agent is not there, or does not answer within 5 s.
Task<Json> query(net::Loop& loop, std::filesystem::path socket, std::string topic);

}  // namespace tenure::agent
