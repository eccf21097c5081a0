#include "device/memory/budget.h"

#include <unistd.h>

#include <fstream>

#include "device/memory/piece.h"

namespace tenure::device {
namespace {

constexpr uint64_t kMetadataPerBlock = 32;

// Each line of /proc/self/cgroup is "id:controllers:path", and version 2 names no controllers. A container
// may see only the end of that path, mounted as the top, and so every level is tried.
uint64_t memory_limit(const std::filesystem::path& root) {
  uint64_t least = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    const char* name = controllers.empty() ? "memory.max" : "memory.limit_in_bytes";
    std::filesystem::path folder = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& level : std::filesystem::path(path)) {
      folder /= level.relative_path();
      if (uint64_t limit = 0; std::ifstream(folder / name) >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

}  // namespace

uint64_t default_budget(BlockCount blocks, unsigned devices, const std::filesystem::path& root) {
  const uint64_t share = memory_limit(root) / 4 * 3 / devices;
  return round_up(share - std::min(blocks * kMetadataPerBlock, share / 8 * 7), kChunkBytes);
}

}  // namespace tenure::device
