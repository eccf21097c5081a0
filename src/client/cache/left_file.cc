#include "client/cache/left_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/system.h"
#include "core/config/keeper_file.h"

namespace tenure::cache {

void share_if_own(const std::filesystem::path& agent_socket, const std::filesystem::path& path) {
  struct stat file {};
  if (lstat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_nlink > 1) return;
  if (file.st_uid == geteuid() || geteuid() == 0) share_like(agent_socket, path);
}

LeftFile::LeftFile(std::filesystem::path agent_socket, const std::string& suffix)
    : agent_socket_(std::move(agent_socket)), path_(keeper_file(agent_socket_, suffix)) {}

std::optional<Bytes> LeftFile::read() const try {
  if (!is_a_users_file(agent_socket_, path_)) return std::nullopt;
  return copy_of(bytes_of_all(read_file(path_)));
} catch (const std::system_error& error) {
  spdlog::warn("cannot read what the last keeper left: {}", error.what());
  return Bytes();
}

bool LeftFile::write(ByteView bytes) const try {
  const std::filesystem::path draft = path_.string() + ".new";
  unlink(draft.c_str());  // it may be another user's
  write_all(open_file(draft, O_WRONLY | O_CREAT | O_EXCL), text_of(bytes), draft);
  std::error_code agent_is_away;
  if (exists(agent_socket_, agent_is_away)) share_if_own(agent_socket_, draft);
  rename(draft, path_);
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("cannot leave {} to the next keeper: {}", path_.string(), error.what());
  return false;
}

void LeftFile::remove() const { unlink(path_.c_str()); }

}  // namespace tenure::cache
