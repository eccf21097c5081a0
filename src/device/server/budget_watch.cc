#include "device/server/budget_watch.h"

#include <sys/stat.h>

#include "core/base/cgroup.h"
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

uint64_t metadata_in(const std::filesystem::path& file, const Backing& backing) {
  return beyond(bytes_in(status_of(file)), backing.resident);
}

// What neighbours keep stops a device from growing past what it `has`, but never shrinks it. Or else, when
// the total falls, each would give way for the whole fall.
uint64_t part_of(uint64_t total, std::vector<device::Sharer> others, uint64_t has) {
  const uint64_t left = device::fair_part(total, others);
  for (device::Sharer& other : others) other.keeps = 0;
  return std::min(std::max(left, has), device::fair_part(total, others));
}

// Before the neighbours' are read, so that of two devices that start together, one sees the other.
std::vector<LimitedGroup> publish_groups(Pool& pool) {
  std::vector<LimitedGroup> groups;
  if (counts_against_limits(pool.memory_file())) groups = limited_groups(MemoryLimit::kAny);
  device::Cgroups ids{};
  for (size_t level = 0; level < std::min(groups.size(), ids.size()); ++level) ids[level] = groups[level].id;
  pool.keep_cgroups(ids);
  return groups;
}

}  // namespace

void BudgetWatch::prepare(PoolOptions& options) {
  options.before_serving = [this](Pool& pool) { tend(pool); };
  if (options.device.overcommit) return;
  options.device.memory_budget = std::clamp<uint64_t>(device::kept_promise(options.device.memory).budget, 1,
                                                      options.device.memory_budget);
}

// Default budgets are parts of one machine's RAM.
uint64_t BudgetWatch::budget(const Pool& pool) const {
  const uint64_t own = memory_budget_for(config_, index_);
  if (config_.devices[index_].memory_budget != 0) return own;
  uint64_t total = own;
  std::vector<device::Sharer> others;
  for (const unsigned index : neighbours_of(config_, index_)) {
    const cluster::DeviceConfig& other = config_.devices[index];
    if (other.memory_budget != 0) continue;
    others.push_back({memory_budget_for(config_, index), device::kept_promise(other.memory).budget});
    total += others.back().wants;
  }
  return std::min(own, part_of(total, std::move(others), pool.backing().budget));
}

// With what the file has already.
uint64_t BudgetWatch::room_for_file(const Pool& pool, std::span<const LimitedGroup> groups) const {
  const struct stat own = status_of(pool.memory_file());
  const auto needs = [](const std::filesystem::path& file, const Backing& backing) {
    return metadata_in(file, backing) + device::least_room_for(backing.budget);
  };
  // Of one limit. `left` is what remains of it, given what the files under it have.
  const auto part = [&](const auto& is_under_it, const auto& left) {
    uint64_t shared = bytes_in(own);
    std::vector<device::Sharer> others;
    for (const unsigned index : neighbours_of(config_, index_)) {
      const cluster::DeviceConfig& other = config_.devices[index];
      if (!is_under_it(other.memory)) continue;
      shared += bytes_in(status_of(other.memory));
      others.push_back({device::most_file_bytes(other.blocks, memory_budget_for(config_, index)),
                        needs(other.memory, device::kept_promise(other.memory))});
    }
    return part_of(shared + left(shared), std::move(others), needs(pool.memory_file(), pool.backing()));
  };
  uint64_t room = part([&](const auto& file) { return status_of(file.parent_path()).st_dev == own.st_dev; },
                       [&](uint64_t) { return pool.room_in_file_system(); });
  for (const LimitedGroup& group : groups) {
    const auto is_in = [&](const auto& file) {
      return std::ranges::count(device::kept_cgroups(file), group.id) > 0;
    };
    room = std::min(room, part(is_in, [&](uint64_t shared) { return group.left(shared); }));
  }
  return room;
}

void BudgetWatch::tend(Pool& pool) {
  const std::vector<LimitedGroup> groups = publish_groups(pool);
  if (overcommits(config_, index_)) return pool.set_memory_budget(memory_budget_for(config_, index_), true);
  const uint64_t metadata = metadata_in(pool.memory_file(), pool.backing());
  const uint64_t room = room_.follow(beyond(room_for_file(pool, groups), metadata));
  pool.set_memory_budget(std::max<uint64_t>(std::min(room, budget(pool)), 1), false);  // 0 would be no limit
}

}  // namespace tenure::server
