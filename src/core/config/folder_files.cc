#include "core/config/folder_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/system.h"

namespace tenure::cluster {
namespace {

NewFile made_at(const std::filesystem::path& path, mode_t mode = 0) {
  struct stat folder {};
  checked(stat(absolute(path).parent_path().c_str(), &folder), "cannot write " + path.string());
  return geteuid() == 0 && folder.st_uid != 0 ? NewFile{mode, folder.st_uid, folder.st_gid} : NewFile{mode};
}

}  // namespace

void write_in_folder(const std::filesystem::path& file, std::string_view text, std::filesystem::perms mode) {
  replace_file(file, text, made_at(file, static_cast<mode_t>(mode)));
}

void give_to_folders_owner(const std::filesystem::path& path) {
  const NewFile made = made_at(path);
  give_away(open_file(path, O_PATH | O_NOFOLLOW), made.owner, made.group);
}

}  // namespace tenure::cluster
