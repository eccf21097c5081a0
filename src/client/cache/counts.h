// What has happened in each namespace, and has yet to be passed to the agent.
#pragma once

#include <map>

#include "client/agent_link/count_file.h"
#include "client/cache/names.h"
#include "core/base/mutex.h"
#include "core/protocol/cache_counts.h"

namespace tenure::cache {

// Any thread may use it.
class UserCounts {
 public:
  // From now on the counts outlive a kill. REQUIRES: none has been reported.
  void copy_to(std::shared_ptr<agent::CountFile> file);
  // The next report names the namespace, even if it has no count yet.
  void name(const CacheOptions& options);
  void add(const CacheOptions& options, CacheEvent event, uint64_t count);
  // For one thread at a time. `index` may be null.
  void report(Worker& worker, const Index* index);

 private:
  struct Space {
    std::array<uint64_t, kCacheEvents.size()> counts{};
    std::array<agent::CountFile::Count*, kCacheEvents.size()> copies{};
    uint64_t named_in = 0;  // the index whose ids for it the agent has
  };

  using Spaces = std::map<SpaceName, Space>;

  Spaces::value_type& space_of(const CacheOptions& options) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void copy(Spaces::value_type& space, CacheEvent event, uint64_t count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  Spaces spaces_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<agent::CountFile> file_ ABSL_GUARDED_BY(mutex_);
};

class EvictionCounts {
 public:
  void copy_to(std::shared_ptr<agent::CountFile> file) { file_ = std::move(file); }
  void add(NamespaceId space, CacheEvent cause);
  void report(Worker& worker);

 private:
  struct Count {
    uint64_t total = 0;
    uint64_t reported = 0;
    agent::CountFile::Count* copy = nullptr;
  };

  std::map<std::pair<NamespaceId, CacheEvent>, Count> counts_;
  std::shared_ptr<agent::CountFile> file_;
};

}  // namespace tenure::cache
