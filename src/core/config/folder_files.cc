#include "core/config/folder_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/system.h"

namespace tenure::cluster {

void write_in_folder(const std::filesystem::path& file, std::string_view text, std::filesystem::perms mode) {
  const std::filesystem::path draft = fmt::format("{}.{}.new", file.string(), gettid());
  try {
    replace_file(draft, text);
    permissions(draft, mode);
    give_to_folders_owner(draft);
    rename(draft, file);
  } catch (const std::system_error&) {
    unlink(draft.c_str());  // it may hold a key
    throw;
  }
  checked(fsync(open_file(absolute(file).parent_path(), O_RDONLY).get()), "cannot write " + file.string());
}

void give_to_folders_owner(const std::filesystem::path& path) {
  const std::string what = "cannot give away " + path.string();
  struct stat folder {};
  checked(stat(absolute(path).parent_path().c_str(), &folder), what);
  if (geteuid() == 0 && folder.st_uid != 0) checked(lchown(path.c_str(), folder.st_uid, folder.st_gid), what);
}

}  // namespace tenure::cluster
