#include "device/server/budget_watch.h"

#include <sys/stat.h>

#include "core/base/cgroup.h"
#include "core/config/deployment.h"
#include "device/server/configure.h"

namespace tenure::server {
namespace {

// All zeros if there is no such file.
struct stat status_of(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return status;
}

uint64_t bytes_in(const struct stat& file) { return file.st_blocks * S_BLKSIZE; }

}  // namespace

// With what the file has already.
uint64_t BudgetWatch::room_for_file(const Pool& pool) const {
  const struct stat own = status_of(pool.memory_file());
  uint64_t shared = bytes_in(own);
  std::vector<uint64_t> wants;
  for (const unsigned index : cluster::devices_beside(config_, index_)) {
    const cluster::DeviceConfig& other = config_.devices[index];
    if (status_of(other.memory.parent_path()).st_dev != own.st_dev) continue;
    shared += bytes_in(status_of(other.memory));
    wants.push_back(device::most_file_bytes(other.blocks, memory_budget_for(config_, index)));
  }
  const uint64_t part = device::fair_part(shared + pool.room_in_file_system(), std::move(wants));
  if (!counts_against_limits(pool.memory_file())) return part;
  return std::min(part, bytes_in(own) + memory_left(MemoryLimit::kAny, bytes_in(own)));
}

void BudgetWatch::tend(Pool& pool) {
  const uint64_t budget = memory_budget_for(config_, index_);
  if (overcommits(config_, index_)) return pool.set_memory_budget(budget, true);
  const uint64_t resident = pool.backing().resident;
  const uint64_t metadata = beyond(bytes_in(status_of(pool.memory_file())), resident);
  const uint64_t room = room_.follow(beyond(room_for_file(pool), metadata));
  pool.set_memory_budget(std::clamp<uint64_t>(room, 1, budget), false);  // 0 would be no limit
}

}  // namespace tenure::server
