// Runs a cache's keeper on demand.
#pragma once

#include "core/config/keeper_file.h"
#include "core/config/process.h"

namespace tenure {

// The child ends as soon as the keeper that it starts has detached, or has found another.
inline cluster::Child start_keeper(std::vector<std::string> command,
                                   const std::filesystem::path& agent_socket) {
  claim_keeper_stem(agent_socket);
  command.insert(command.end(), {"--on-demand", "--socket", agent_socket});
  const std::filesystem::path log = keeper_file(agent_socket, "log");
  create_shared(agent_socket, log);
  return cluster::Child(command,
                        {.output = log, .own_session = true, .die_with_parent = false, .output_mode = 0666});
}

}  // namespace tenure
