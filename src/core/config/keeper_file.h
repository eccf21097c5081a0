#pragma once

#include <filesystem>

namespace tenure {

// One of the files of the cache's keeper that serves this agent: "sock", "index", "lock", "service" or "log".
inline std::filesystem::path keeper_file(std::filesystem::path agent_socket, const std::string& suffix) {
  if (agent_socket.extension() == ".sock") agent_socket.replace_extension();
  return agent_socket += ".cache." + suffix;
}

}  // namespace tenure
