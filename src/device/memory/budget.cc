#include "device/memory/budget.h"

#include <unistd.h>

#include <fstream>

#include "core/base/cgroup.h"
#include "device/memory/piece.h"

namespace tenure::device {
namespace {

constexpr uint64_t kMetadataPerBlock = 32;

uint64_t memory_limit(const std::filesystem::path& root) {
  uint64_t least = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& folder : cgroups_of("memory", root)) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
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
