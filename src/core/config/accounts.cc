#include "core/config/accounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "core/config/config.h"

namespace tenure::cluster {
namespace {

constexpr size_t kMostBytes = 64 << 10;  // a list of pids for the largest cluster

bool anybody_could_make(Path place) {
  while (place.has_relative_path()) {
    place = place.parent_path();
    struct stat above {};
    if (stat(place.c_str(), &above) != 0 || (above.st_mode & S_IWOTH) != 0) return true;
  }
  return false;
}

}  // namespace

Accounts Accounts::owning(std::initializer_list<Path> files) {
  Accounts accounts;
  for (const Path& path : files) {
    if (struct stat file{}; stat(path.c_str(), &file) == 0) accounts.owners_.insert(file.st_uid);
  }
  return accounts;
}

bool Accounts::trusts(const struct stat& file, const Path& place) const {
  return file.st_uid == 0 || file.st_uid == geteuid() || owners_.contains(file.st_uid) ||
         !anybody_could_make(place);
}

bool Accounts::find(const Path& folder) const {
  // With a slash at its end, a stranger's symbolic link would be followed.
  const Path name = folder.has_filename() ? folder : folder.parent_path();
  struct stat found {};
  if (lstat(name.c_str(), &found) != 0) return false;
  if (trusts(found, name)) return true;
  throw std::runtime_error(fmt::format("{} belongs to another user: remove it, or set `runtime` in {}",
                                       name.string(), kConfigFile));
}

bool Accounts::has(const Path& folder) const {
  struct stat found {};
  return lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && trusts(found, folder);
}

std::optional<std::string> Accounts::read(const Path& file) const {
  const Fd folder(open(file.parent_path().c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const Fd opened(
      openat(folder.get(), file.filename().c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  struct stat found {};
  if (fstat(folder.get(), &found) != 0 || !trusts(found, file.parent_path())) return std::nullopt;
  if (fstat(opened.get(), &found) != 0 || !trusts(found, file) || !S_ISREG(found.st_mode))
    return std::nullopt;
  std::string text(kMostBytes, '\0');
  text.resize(checked(::read(opened.get(), text.data(), text.size()), "cannot read " + file.string()));
  return text;
}

void AgentSocket::check_folder() {
  const Path folder = path.parent_path();
  const Accounts trusted = accounts ? *accounts : Accounts::owning({folder});
  if (!trusted.find(folder)) throw_errno("cannot find " + folder.string());
  if (!accounts) accounts = trusted;
}

}  // namespace tenure::cluster
