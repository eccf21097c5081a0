#include <fcntl.h>
#include <fmt/core.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <system_error>

#include "core/base/system.h"

namespace tenure {
namespace {

using Path = std::filesystem::path;

[[noreturn]] void refuse(int error, const Path& path, std::string_view why) {
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot write {}, {}", path.string(), why));
}

// Another user's link is followed only to that user's own file. Otherwise whoever owns a folder could have a
// command under sudo overwrite anything.
Path behind_links(Path path) {
  constexpr int kMostLinks = 40;
  std::optional<uid_t> stranger;
  for (int links = 0; links < kMostLinks; ++links) {
    const Fd entry(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    struct stat found {};
    if (entry ? fstat(entry.get(), &found) != 0 : errno != ENOENT)
      throw_errno("cannot write " + path.string());
    if (stranger && found.st_uid != stranger) refuse(EACCES, path, "to which a link of another user's leads");
    if (!S_ISLNK(found.st_mode)) return path;
    if (found.st_uid != 0 && found.st_uid != geteuid()) stranger = found.st_uid;
    std::string target(PATH_MAX, '\0');
    target.resize(checked(readlinkat(entry.get(), "", target.data(), target.size()), "cannot read a link"));
    path = path.parent_path() / target;
  }
  refuse(ELOOP, path, "which is a link");
}

// With such a list, the group's part of the mode is only its mask.
void copy_access_list(const Path& from, const Fd& to, std::string_view what) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(from.c_str(), kName, list.data(), list.size());
  if (size > 0) checked(fsetxattr(to.get(), kName, list.data(), size, 0), what);
}

}  // namespace

// Even root may lack the right, as in a container, and a user may give only the group.
void give_away(const Fd& file, uid_t owner, gid_t group) {
  for (const uid_t user : {owner, static_cast<uid_t>(-1)}) {
    if (fchownat(file.get(), "", user, group, AT_EMPTY_PATH) == 0) return;
  }
}

void replace_file(const Path& path, std::string_view contents, NewFile if_new) {
  const Path real = behind_links(path);
  const std::string what = "cannot write " + real.string();
  NewFile made = if_new;
  if (struct stat old{}; lstat(real.c_str(), &old) == 0) {
    made = {old.st_mode & (S_IRWXU | S_IRWXG | if_new.mode), old.st_uid, old.st_gid};
  }
  const Path draft = fmt::format("{}.{}.new", real.string(), gettid());
  const Fd file(
      checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600), what));
  try {
    copy_access_list(real, file, what);
    checked(fchmod(file.get(), made.mode), what);
    give_away(file, made.owner, made.group);
    write_all(file, contents, real);
    checked(fsync(file.get()), what);
    if (rename(draft.c_str(), real.c_str()) != 0) {
      if (errno == EBUSY) refuse(EBUSY, real, "which is mounted by itself (mount its folder instead)");
      throw_errno(what);
    }
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  checked(fsync(open_file(absolute(real).parent_path(), O_RDONLY).get()), what);
}

}  // namespace tenure
