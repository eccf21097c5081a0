// Whose files a cluster's programs believe. The runtime folder's name is predictable and any account can
// write to /dev/shm, so a stranger could have made it first.
#pragma once

#include <sys/stat.h>

#include <set>

#include "core/base/system.h"

namespace tenure::cluster {

class Accounts {
 public:
  // Root, this process's account, and the owners of those of these files that exist.
  static Accounts owning(std::initializer_list<std::filesystem::path> files);

  // Whether there is such a folder. Throws std::runtime_error if it is a stranger's.
  bool find(const std::filesystem::path& folder) const;
  // Whether there is such a folder, and it is neither a stranger's nor a symbolic link.
  bool has(const std::filesystem::path& folder) const;
  // The start of a small file. None unless it is a plain one, and neither it nor its folder a stranger's.
  std::optional<std::string> read(const std::filesystem::path& file) const;

 private:
  bool trusts(const struct stat& file, const std::filesystem::path& place) const;

  std::set<uid_t> owners_;
};

// Where a host's workers join, and who may be listening there.
struct AgentSocket {
  // For after a file or socket in its folder has been opened, and before that is used. Throws
  // std::runtime_error if the folder is a stranger's, or gone.
  void check_folder();

  std::filesystem::path path;
  // None for a socket that was named outright, until its folder is first found. Its owner then counts.
  std::optional<Accounts> accounts;
};

}  // namespace tenure::cluster
