// A host's cache lies beside its agent's socket, so all of its processes must find that socket in one folder.
#pragma once

#include <filesystem>

namespace tenure::cache {

// Where the socket that `path` leads to really lies. Unavailable if there is none, and std::invalid_argument
// if the name does not reveal the agent's folder.
std::filesystem::path real_socket(const std::filesystem::path& path);

}  // namespace tenure::cache
