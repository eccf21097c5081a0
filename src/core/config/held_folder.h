// A daemon knows its files by their paths, and another cluster's folder may take the place of its own.
#pragma once

#include <functional>

#include "core/base/system.h"
#include "core/config/config.h"

namespace tenure::cluster {

class HeldFolder {
 public:
  // `is_same_pool` judges any other folder that is found at `dir`, such as one from a backup. It may throw.
  HeldFolder(Path dir, std::function<bool(const Config&)> is_same_pool);

  // Throws std::system_error if `file` lies in the folder, and that path no longer leads to this pool's.
  void check_before_making(const Path& file) const;

 private:
  Path dir_;
  Fd held_;
  std::function<bool(const Config&)> is_same_pool_;
};

}  // namespace tenure::cluster
