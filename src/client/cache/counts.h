// Counts what happens in each namespace: for the agent, and in the host's ledger.
#pragma once

#include <map>

#include "client/agent_link/count_file.h"
#include "client/cache/ledger.h"
#include "core/base/mutex.h"
#include "core/protocol/cache_counts.h"

namespace tenure::cache {

// Any thread may use it.
class UserCounts {
 public:
  // From now on the counts outlive a kill. REQUIRES: none has been reported.
  void copy_to(std::shared_ptr<agent::CountFile> file);
  // For each keeper that the process greets.
  void use_ledger(std::unique_ptr<Ledger> ledger, const Index* index);
  // For each Cache. `index` may be null, here and below.
  void open(const CacheOptions& options, const Index* index);
  void close(const CacheOptions& options);
  NamespaceStats stats(const CacheOptions& options, const Index& index);
  // The next report names the namespace, even if it has no count yet.
  void name(const CacheOptions& options);
  void add(const CacheOptions& options, CacheEvent event, uint64_t count);
  // For one thread at a time.
  void report(Worker& worker, const Index* index);

 private:
  struct Space {
    std::array<uint64_t, kCacheEvents.size()> counts{};
    std::array<agent::CountFile::Count*, kCacheEvents.size()> copies{};
    uint64_t named_in = 0;  // the index whose ids for it the agent has
  };

  using Spaces = std::map<SpaceName, Space>;
  struct OpenCache {
    Spaces::value_type* space = nullptr;
    Ledger::Row* row = nullptr;
    NamespaceId id{};         // which the row has, until another namespace takes it
    uint64_t entered_in = 0;  // the index, and its count of aliases
  };

  void enter(const CacheOptions& options, OpenCache& cache, const Index* index)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void enter_all(const Index* index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Spaces::value_type& space_of(const CacheOptions& options) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void copy(Spaces::value_type& space, CacheEvent event, uint64_t count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  Spaces spaces_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<const CacheOptions*, OpenCache> open_ ABSL_GUARDED_BY(mutex_);
  // The index of the last report, unless something has happened since. An idle process then does no work.
  std::optional<uint64_t> reported_in_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const Ledger> ledger_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<agent::CountFile> file_ ABSL_GUARDED_BY(mutex_);
};

class EvictionCounts {
 public:
  void copy_to(std::shared_ptr<agent::CountFile> file) { file_ = std::move(file); }
  void open_ledger(const std::filesystem::path& agent_socket) { ledger_ = Ledger::open(agent_socket, true); }
  void add(NamespaceId space, CacheEvent cause);
  void report(Worker& worker);
  // Not those for a namespace's own capacity, nor what was lost.
  uint64_t for_room() const { return for_room_; }

 private:
  struct Count {
    uint64_t total = 0;
    uint64_t reported = 0;
    agent::CountFile::Count* copy = nullptr;
  };

  std::map<std::pair<NamespaceId, CacheEvent>, Count> counts_;
  uint64_t for_room_ = 0;
  std::unique_ptr<Ledger> ledger_;
  std::shared_ptr<agent::CountFile> file_;
};

}  // namespace tenure::cache
