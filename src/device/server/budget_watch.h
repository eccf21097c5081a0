// Works out how much memory a running device can count on. See docs/reference/memory.md.
#pragma once

#include "core/base/cgroup.h"
#include "core/config/config.h"
#include "device/memory/budget.h"
#include "device/server/pool.h"

namespace tenure::server {

class BudgetWatch {
 public:
  BudgetWatch(cluster::Config config, unsigned index) : index_(index), config_(std::move(config)) {}

  // Until the first look, the device promises no more than it did before, since its neighbours go by that.
  void prepare(PoolOptions& options);
  void configure(const cluster::Config& config) { config_ = config; }
  // Call it often: a cgroup's limits and a file system's room change without notice.
  void tend(Pool& pool);

 private:
  uint64_t budget(const Pool& pool) const;
  uint64_t wanted_by(unsigned index) const;
  struct Neighbour {
    std::filesystem::path memory;
    uint64_t wants = 0;
    Backing promise{};
  };
  std::vector<Neighbour> neighbours() const;  // of any pool
  struct Room {
    uint64_t for_file = UINT64_MAX;  // with what the file has already
    uint64_t spare = UINT64_MAX;     // its part of what would be left if every device's capacity were written
  };
  Room find_room(const Pool& pool, std::span<const LimitedGroup> groups) const;
  void measure_metadata(const Pool& pool);

  const unsigned index_;
  cluster::Config config_;
  device::SteadyRoom room_;
  uint64_t metadata_ = 0;
};

}  // namespace tenure::server
