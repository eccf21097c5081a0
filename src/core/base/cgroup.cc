#include "core/base/cgroup.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cmath>
#include <fstream>

namespace tenure {
namespace {

uint64_t number_in(const std::filesystem::path& file, uint64_t otherwise) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? number : otherwise;
}

uint64_t limit_of(const std::filesystem::path& group, MemoryLimit kind) {
  const auto limit = [&](const char* name) { return number_in(group / name, kNoMemoryLimit); };
  const uint64_t hard = std::min(limit("memory.max"), limit("memory.limit_in_bytes"));
  return kind == MemoryLimit::kHard ? hard : std::min(hard, limit("memory.high"));
}

// Without the caches that the kernel drops when it needs room.
uint64_t use_of(const std::filesystem::path& group) {
  const bool is_old = exists(group / "memory.usage_in_bytes");
  const std::string prefix = is_old ? "total_" : "";
  uint64_t used = number_in(group / (is_old ? "memory.usage_in_bytes" : "memory.current"), 0);
  std::ifstream counts(group / "memory.stat");
  uint64_t bytes = 0;
  for (std::string name; counts >> name >> bytes;) {
    if (name == prefix + "active_file" || name == prefix + "inactive_file" || name == "slab_reclaimable")
      used -= std::min(used, bytes);
  }
  return used;
}

// For buffers, and for what is taken before anyone looks again.
uint64_t margin_below(uint64_t limit) {
  return std::max(limit / 64, std::min<uint64_t>(limit / 16, 64 << 20));
}

}  // namespace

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

uint64_t memory_limit(MemoryLimit kind, const std::filesystem::path& root) {
  uint64_t least = kNoMemoryLimit;
  for (const std::filesystem::path& group : cgroups_of("memory", root))
    least = std::min(least, limit_of(group, kind));
  return least;
}

uint64_t memory_left(MemoryLimit kind, uint64_t own, const std::filesystem::path& root) {
  uint64_t least = kNoMemoryLimit;
  for (const LimitedGroup& group : limited_groups(kind, root)) least = std::min(least, group.left(own));
  return least;
}

uint64_t LimitedGroup::left(uint64_t own) const {
  return limit - std::min(limit, std::max(used, own) + margin_below(limit));
}

std::vector<LimitedGroup> limited_groups(MemoryLimit kind, const std::filesystem::path& root) {
  std::vector<LimitedGroup> groups;
  for (const std::filesystem::path& folder : cgroups_of("memory", root)) {
    const uint64_t limit = limit_of(folder, kind);
    struct stat status {};
    if (limit < kNoMemoryLimit && stat(folder.c_str(), &status) == 0)
      groups.push_back({status.st_ino, limit, use_of(folder)});
  }
  return groups;
}

bool counts_against_limits(const std::filesystem::path& file) {
  struct statfs status {};
  return statfs(file.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

}  // namespace tenure
