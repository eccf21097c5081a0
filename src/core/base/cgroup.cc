#include "core/base/cgroup.h"

#include <cmath>
#include <fstream>

namespace tenure {

// Each line of /proc/self/cgroup is "id:controllers:path", and version 2 names no controllers. A container
// may see only the end of that path, mounted as the top, and so every level is listed.
std::vector<std::filesystem::path> cgroups_of(std::string_view controller,
                                              const std::filesystem::path& root) {
  std::vector<std::filesystem::path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && controllers.find(controller) == std::string::npos) continue;
    std::filesystem::path folder = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& level : std::filesystem::path(path)) {
      folders.push_back(folder /= level.relative_path());
    }
  }
  return folders;
}

double cpu_quota(const std::filesystem::path& root) {
  double least = HUGE_VAL;
  for (const std::filesystem::path& folder : cgroups_of("cpu", root)) {
    int64_t quota = 0;  // none is "max" in version 2, and -1 in version 1
    int64_t period = 0;
    std::ifstream(folder / "cpu.max") >> quota >> period;
    std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
    std::ifstream(folder / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) least = std::min(least, static_cast<double>(quota) / period);
  }
  return least;
}

}  // namespace tenure
