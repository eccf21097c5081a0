#include "device/server/budget_watch.h"

#include <sys/stat.h>

#include "core/base/numa.h"
#include "core/config/runtime_folder.h"
#include "device/server/configure.h"

namespace tenure::server {
namespace {

// Buffers should fit the margin below a cgroup's limit, and must hold the largest request and its reply.
constexpr uint64_t kLeastBuffers = uint64_t{3} * kMaxAccessBytes;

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
std::vector<LimitedGroup> publish(Pool& pool, uint64_t wanted) {
  std::vector<LimitedGroup> groups;
  if (counts_against_limits(pool.memory_file())) groups = limited_groups(MemoryLimit::kAny);
  if (const auto nodes = bound_nodes(pool.memory_file())) groups.insert(groups.begin(), *nodes);
  device::Cgroups ids{};
  for (size_t level = 0; level < std::min(groups.size(), ids.size()); ++level) ids[level] = groups[level].id;
  pool.show_neighbours(ids, wanted);
  return groups;
}

}  // namespace

void BudgetWatch::prepare(PoolOptions& options) {
  options.before_serving = [this](Pool& pool) { tend(pool); };
  size_t& buffers = options.server.limits.buffer_bytes;
  buffers = std::min(buffers, std::max(kLeastBuffers, memory_limit(MemoryLimit::kAny) / 64));
  if (options.device.overcommit) return;
  options.device.memory_budget = std::clamp<uint64_t>(device::kept_promise(options.device.memory).budget, 1,
                                                      options.device.memory_budget);
}

// Default budgets are parts of one machine's RAM.
uint64_t BudgetWatch::budget(const Pool& pool) const {
  const uint64_t own = memory_budget_for(config_, index_);
  if (config_.devices[index_].memory_budget != 0) return own;
  const auto usable = [this](unsigned index) {
    return std::min(memory_budget_for(config_, index), config_.devices[index].blocks * kBlockBytes);
  };
  uint64_t total = usable(index_);
  std::vector<device::Sharer> others;
  for (const unsigned index : neighbours_of(config_, index_)) {
    const cluster::DeviceConfig& other = config_.devices[index];
    if (other.memory_budget != 0) continue;
    others.push_back({usable(index), device::kept_promise(other.memory).budget});
    total += others.back().wants;
  }
  return std::min(own, part_of(total, std::move(others), pool.backing().budget));
}

uint64_t BudgetWatch::wanted_by(unsigned index) const {
  return device::most_file_bytes(config_.devices[index].blocks, memory_budget_for(config_, index));
}

std::vector<BudgetWatch::Neighbour> BudgetWatch::neighbours() const {
  std::vector<Neighbour> found;
  for (const unsigned index : neighbours_of(config_, index_)) {
    const std::filesystem::path& memory = config_.devices[index].memory;
    found.push_back({memory, wanted_by(index), device::kept_promise(memory)});
  }
  const std::filesystem::path& own = config_.devices[index_].memory;
  const std::vector<cluster::ListedMemory> all = cluster::own_memories_on_machine();
  const auto listed = std::ranges::find(all, own, &cluster::ListedMemory::file);
  // Other pools make no room for a device that they cannot see, so it would be left with none.
  if (listed == all.end()) return found;
  for (const auto& [runtime, memory] : all) {
    const auto is_it = [&file = memory](const std::filesystem::path& other) {
      std::error_code gone;
      return equivalent(file, other, gone);
    };
    if (runtime == listed->runtime || is_it(own) || std::ranges::any_of(found, is_it, &Neighbour::memory))
      continue;
    const device::Appetite appetite = device::kept_appetite(memory);
    if (appetite.wanted == 0) continue;
    Backing promise = device::kept_promise(memory);
    // It cannot give way now, but will look before it grants any more.
    if (!appetite.is_served) promise.budget = std::min(promise.budget, appetite.held * kBlockBytes);
    found.push_back({memory, appetite.wanted, promise});
  }
  return found;
}

BudgetWatch::Room BudgetWatch::find_room(const Pool& pool, std::span<const LimitedGroup> groups) const {
  const std::vector<Neighbour> all = neighbours();
  const struct stat own = status_of(pool.memory_file());
  Room room;
  // `left` is what remains of one limit, given what the files under it have. `kept` remains too, but not for
  // data.
  const auto heed = [&](const auto& is_under_it, const auto& left, uint64_t kept) {
    uint64_t shared = bytes_in(own);
    uint64_t owed = device::yet_to_take(pool.backing());
    std::vector<device::Sharer> others;
    for (const auto& [memory, wants, promise] : all) {
      if (!is_under_it(memory)) continue;
      shared += bytes_in(status_of(memory));
      owed += device::yet_to_take(promise);
      others.push_back({wants, metadata_in(memory, promise) + device::least_room_for(promise.budget)});
    }
    const uint64_t remains = left(shared);
    room.spare = std::min(room.spare, beyond(remains + kept, owed) / (others.size() + 1));
    const uint64_t needs = metadata_ + device::least_room_for(pool.backing().budget);
    room.for_file = std::min(room.for_file, part_of(shared + remains, std::move(others), needs));
  };
  const uint64_t for_data = pool.room_in_file_system(/*all=*/false);
  heed([&](const auto& file) { return status_of(file.parent_path()).st_dev == own.st_dev; },
       [&](uint64_t) { return for_data; }, beyond(pool.room_in_file_system(/*all=*/true), for_data));
  for (const LimitedGroup& group : groups) {
    heed([&](const auto& file) { return std::ranges::count(device::kept_cgroups(file), group.id) > 0; },
         [&](uint64_t shared) { return group.left(shared); }, 0);
  }
  return room;
}

// Data's memory that is on its way back to the system must not pass for metadata.
void BudgetWatch::measure_metadata(const Pool& pool) {
  if (metadata_ != 0 && pool.is_recounting()) return;
  const uint64_t resident = pool.backing().resident;
  const uint64_t bytes = bytes_in(status_of(pool.memory_file()));
  metadata_ = std::max<uint64_t>(beyond(bytes, std::max(resident, pool.backing().resident)), 1);
}

void BudgetWatch::tend(Pool& pool) {
  const bool overcommit = overcommits(config_, index_);
  const std::vector<LimitedGroup> groups = publish(pool, overcommit ? 0 : wanted_by(index_));
  if (overcommit) {
    pool.set_spare_memory(UINT64_MAX);
    return pool.set_memory_budget(memory_budget_for(config_, index_), true);
  }
  measure_metadata(pool);
  const auto [for_file, spare] = find_room(pool, groups);
  const uint64_t room = room_.follow(beyond(for_file, metadata_));
  pool.set_memory_budget(std::max<uint64_t>(std::min(room, budget(pool)), 1), false);  // 0 would be no limit
  pool.set_spare_memory(spare);
}

}  // namespace tenure::server
