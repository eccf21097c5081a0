#include "core/base/regions.h"

#include <vector>

#include "core/base/mutex.h"
#include "core/base/owning_process.h"
#include "core/base/unforked_fd.h"

namespace tenure {
namespace {

// None is ever freed. A child only reads its parent's, and with no lock, since another thread may have held
// that.
struct Registry {
  const OwningProcess process;
  Mutex mutex;
  std::vector<std::shared_ptr<SharedRegion>> regions ABSL_GUARDED_BY(mutex);
  Registry* parents = nullptr;
};

std::atomic<Registry*> latest = nullptr;

Registry& own_registry() {
  for (Registry* seen = latest;;) {
    if (seen != nullptr && seen->process.is_this()) return *seen;
    auto fresh = std::make_unique<Registry>();
    fresh->parents = seen;
    if (latest.compare_exchange_strong(seen, fresh.get())) return *fresh.release();
  }
}

}  // namespace

std::shared_ptr<const void> add_region(Fd file, uint64_t offset, ByteView bytes, bool is_private) {
  const std::shared_ptr<SharedRegion> region(new SharedRegion{std::move(file), offset, bytes, is_private});
  Registry& registry = own_registry();
  const auto end = [&registry, region](const void* /*region*/) {
    region->ended = true;
    if (!registry.process.is_this()) return;
    const auto no_forks = UnforkedFd::hold_off_forks();
    const MutexLock lock(registry.mutex);
    std::erase(registry.regions, region);
  };
  std::shared_ptr<const void> handle(region.get(), end);
  const auto no_forks = UnforkedFd::hold_off_forks();
  const MutexLock lock(registry.mutex);
  registry.regions.push_back(region);
  return handle;
}

bool has_regions() { return latest != nullptr; }

std::shared_ptr<SharedRegion> region_of(ByteView bytes) {
  Registry& registry = own_registry();
  const MutexLock lock(registry.mutex);
  for (const std::shared_ptr<SharedRegion>& region : registry.regions) {
    if (region->holds(bytes)) return region;
  }
  return nullptr;
}

bool is_a_parents_private(ByteView bytes) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  for (const Registry* registry = latest; registry != nullptr; registry = registry->parents) {
    if (registry->process.is_this()) continue;
    for (const std::shared_ptr<SharedRegion>& region : registry->regions) {
      if (region->is_private && !bytes.empty() && region->holds(bytes)) return true;
    }
  }
  return false;
}

}  // namespace tenure
