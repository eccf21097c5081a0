// The names of the files of the cache's keeper, which lie beside its agent's socket.
//
// They begin with the socket's stem. Sockets such as `agent`, `agent.sock` and `agent.0` have the same stem,
// so a symbolic link says which of them came first. The others' files begin with their whole name.
#pragma once

#include <filesystem>

namespace tenure {

// The workers' names by which an agent knows that its host's cache is in use.
inline constexpr const char* kCacheKeeperName = "cache-keeper";
inline constexpr const char* kCacheUserName = "cache-user";

inline std::filesystem::path stem_owner_link(std::filesystem::path agent_socket) {
  return agent_socket.replace_extension(".cache-owner");
}

// REQUIRED before any of a keeper's files is made. It does nothing if the stem is taken.
inline void claim_keeper_stem(const std::filesystem::path& agent_socket) {
  std::error_code taken_or_forbidden;
  create_symlink(agent_socket.filename(), stem_owner_link(agent_socket), taken_or_forbidden);
}

// `suffix` is "sock", "index", "lock", "service", "shared" or "log".
inline std::filesystem::path keeper_file(std::filesystem::path agent_socket, const std::string& suffix) {
  std::error_code unclaimed;
  const std::filesystem::path owner = read_symlink(stem_owner_link(agent_socket), unclaimed);
  if (unclaimed || owner == agent_socket.filename())
    return agent_socket.replace_extension(".cache." + suffix);
  return agent_socket += ".keeper." + suffix;
}

// Whoever may join the agent may use the cache.
void share_like(const std::filesystem::path& agent_socket, const std::filesystem::path& path);
// Whether it is a plain file of an account that may join the agent. In a folder like /tmp, anybody can make
// one.
bool is_a_users_file(const std::filesystem::path& agent_socket, const std::filesystem::path& path);
// Makes an empty file that is shared from its first moment, since another account may be starting a keeper
// too. It does nothing if the file is there, or cannot be made so.
void create_shared(const std::filesystem::path& agent_socket, const std::filesystem::path& path);

// Version 0.4.0 leaves these beside a link to a socket. Once a real socket has that path, they would lead its
// users to another host's cache.
inline void remove_keeper_links(const std::filesystem::path& agent_socket) {
  for (const char* suffix : {"index", "sock", "lock"}) {
    const std::filesystem::path file = keeper_file(agent_socket, suffix);
    if (std::error_code absent_or_forbidden; is_symlink(file, absent_or_forbidden))
      remove(file, absent_or_forbidden);
  }
}

}  // namespace tenure
