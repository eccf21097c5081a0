#include "core/config/held_folder.h"

#include <fcntl.h>

#include "core/config/config_file.h"

namespace tenure::cluster {

HeldFolder::HeldFolder(Path dir, std::function<bool(const Config&)> is_same_pool)
    : dir_(std::move(dir)), held_(open_file(dir_, O_PATH)), is_same_pool_(std::move(is_same_pool)) {}

void HeldFolder::check_before_making(const Path& file) const {
  std::error_code gone;
  if (!file.native().starts_with((dir_ / "").native()) || equivalent(dir_, path_of(held_.get()), gone))
    return;
  try {
    if (is_same_pool_(parse_config(dir_, read_file(dir_ / kConfigFile)))) return;
  } catch (const std::exception&) {  // nothing shows whose it is
  }
  throw std::system_error(ENOENT, std::generic_category(),
                          "this cluster's folder is no longer " + dir_.string());
}

}  // namespace tenure::cluster
