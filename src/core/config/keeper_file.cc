#include "core/config/keeper_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/system.h"

namespace tenure {

void share_like(const std::filesystem::path& agent_socket, const std::filesystem::path& path) {
  struct stat agent {};
  checked(stat(agent_socket.c_str(), &agent), "cannot find " + agent_socket.string());
  // Only root can give a file to another user, and only a member to a group.
  const bool has_group = chown(path.c_str(), -1, agent.st_gid) == 0;
  mode_t mode = agent.st_mode & 0666;
  if (!has_group) mode = (mode & ~S_IRWXG) | (mode & S_IRWXO) << 3;  // its own group are anybody
  checked(chmod(path.c_str(), mode), "cannot share " + path.string());
  std::ignore = chown(path.c_str(), agent.st_uid, -1);
}

bool is_a_users_file(const std::filesystem::path& agent_socket, const std::filesystem::path& path) {
  struct stat file {};
  if (lstat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return false;
  struct stat folder {};
  if (stat(absolute(path).parent_path().c_str(), &folder) == 0 && (folder.st_mode & S_ISVTX) == 0)
    return true;
  if (file.st_uid == 0 || file.st_uid == geteuid()) return true;
  struct stat agent {};
  if (stat(agent_socket.c_str(), &agent) != 0) return false;
  return file.st_uid == agent.st_uid || (agent.st_mode & S_IWOTH) != 0 ||
         ((agent.st_mode & S_IWGRP) != 0 && file.st_gid == agent.st_gid);
}

void create_shared(const std::filesystem::path& agent_socket, const std::filesystem::path& path) try {
  const Fd file = open_file(absolute(path).parent_path(), O_WRONLY | O_TMPFILE);
  const std::string unnamed = "/proc/self/fd/" + std::to_string(file.get());
  share_like(agent_socket, unnamed);
  linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW);
} catch (const std::system_error&) {
  // The caller's own open makes it, or says what is wrong.
}

}  // namespace tenure
