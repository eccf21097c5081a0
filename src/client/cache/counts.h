// What has happened in each namespace, and has yet to be passed to the agent.
#pragma once

#include <map>

#include "client/cache/names.h"
#include "core/base/mutex.h"
#include "core/protocol/cache_counts.h"

namespace tenure::cache {

// Any thread may use it.
class UserCounts {
 public:
  // The next report names the namespace, even if it has no count yet.
  void name(const CacheOptions& options);
  void add(const CacheOptions& options, CacheEvent event, uint64_t count);
  // For one thread at a time. `index` may be null.
  void report(Worker& worker, const Index* index);

 private:
  struct Space {
    std::array<uint64_t, kCacheEvents.size()> counts{};
    uint64_t named_in = 0;  // the index whose ids for it the agent has
  };

  Space& space_of(const CacheOptions& options) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::map<SpaceName, Space> spaces_ ABSL_GUARDED_BY(mutex_);
};

class EvictionCounts {
 public:
  void add(NamespaceId space, CacheEvent cause);
  void report(Worker& worker);

 private:
  std::map<std::pair<NamespaceId, CacheEvent>, uint64_t> counts_;
};

}  // namespace tenure::cache
