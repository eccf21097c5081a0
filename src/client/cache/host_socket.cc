#include "client/cache/host_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "tenure/error.h"

namespace tenure::cache {

cluster::AgentSocket real_socket(cluster::AgentSocket named) {
  const std::filesystem::path& path = named.path;
  std::error_code absent;
  std::filesystem::path real = canonical(path, absent);
  struct statx file {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_NLINK, &file) != 0 && errno != ENOENT &&
      errno != ENOTDIR) {
    const std::string why = std::generic_category().message(errno);
    Error(Failure::kUnavailable,
          fmt::format("cannot examine the agent's socket {} with statx: {}", absolute(path).string(), why))
        .raise();
  }
  if (absent || !S_ISSOCK(file.stx_mode)) {
    Error(Failure::kUnavailable, fmt::format("there is no agent at {}: start `tenure agent`, or `tenure up`",
                                             absolute(path).string()))
        .raise();
  }
  if (file.stx_nlink > 1 || (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    throw std::invalid_argument(
        fmt::format("{} has a hard link or is mounted by itself, so the host's cache may lie in another "
                    "folder: mount the agent's whole folder, or use a symbolic link",
                    real.string()));
  }
  cluster::AgentSocket found{real, named.accounts};
  try {
    named.check_folder();
    found.check_folder();
  } catch (const std::runtime_error& error) {
    Error(Failure::kUnavailable, error.what()).raise();
  }
  return found;
}

}  // namespace tenure::cache
