// A process's way to its host's cache: one worker slot, the index, and connections to the keeper. All of the
// process's caches share it, because a host has only 32 slots.
//
// While the slot or the keeper is lacking, a thread keeps trying to get it. A caller waits only for a keeper
// that listens, and has not yet been silent for that caller's timeout.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "client/cache/counts.h"
#include "client/cache/keeper_link.h"
#include "client/cache/names.h"
#include "client/cache/sharing/switchboard.h"
#include "core/base/mutex.h"
#include "core/base/owning_process.h"
#include "core/config/accounts.h"
#include "tenure/cache.h"

namespace tenure::cache {

class HostAccess {
 public:
  // What a call works with. It has a worker whenever it has an index.
  struct IndexAndWorker {
    std::shared_ptr<const Index> index;
    Worker* worker = nullptr;
  };

  // While it lasts, the keeper sees from this reservation's time of use that the process is not paused.
  class Writing {
   public:
    Writing(HostAccess& host, EntryRef reserved);
    Writing(const Writing&) = delete;
    ~Writing();

   private:
    HostAccess& host_;
    const EntryRef reserved_;
  };

  static std::shared_ptr<HostAccess> of(const cluster::AgentSocket& agent_socket,
                                        const CacheOptions& options);
  HostAccess(cluster::AgentSocket agent_socket, std::vector<std::string> keeper_command);
  ~HostAccess();

  // In a forked child nothing else may be called.
  bool is_inherited() const { return !process_.is_this(); }
  // For each Cache. The first one's join waits for a keeper and a slot, each for `patience` at most. Leaving
  // waits for neither.
  void join(const CacheOptions& options, Duration patience);
  void leave(const CacheOptions& options);

  // It has no index while the keeper is known to be dead, since its values are then being swept, nor
  // once the index is no longer the host's.
  IndexAndWorker view();
  // Runs `erase` on the host's present index. False if there is none that can be opened.
  bool erase_in(const CacheOptions& options, const std::function<void(const Index&)>& erase);
  // `remote` of the hits came from other hosts.
  void count_gets(const CacheOptions& options, const Index* index, uint64_t hits, uint64_t misses,
                  uint64_t remote = 0);
  void count_gets(const CacheOptions& options, const Index* index, std::span<const CacheGet> items,
                  uint64_t remote = 0);
  // A long batch evicts well before it is counted.
  void announce_sets(const CacheOptions& options) { counts_.name(options); }
  NamespaceStats stats(const CacheOptions& options, const Index& index) {
    return counts_.stats(options, index);
  }
  void count_sets(const CacheOptions& options, std::span<const CacheSet> items);

  // Null while the keeper is out of reach; it may also throw. It may greet a new keeper, so take the view
  // afterwards. Closing a link abandons its unfinished reservations.
  std::unique_ptr<KeeperLink> borrow_link(Duration timeout);
  void give_back(std::unique_ptr<KeeperLink> link);
  void lose_keeper(const std::exception& why);
  const Interrupted& interrupted() const { return interrupted_; }
  Switchboard& switchboard() { return switchboard_; }
  // This keeper and each later one are then told to listen, so that they can take a drained host's values.
  void note_sharing();
  // After an erasure. If the namespace has rules, the keeper then tells the other hosts at once.
  void note_erasure(const SpaceIdentity& space);

 private:
  IndexAndWorker known_view();
  std::shared_ptr<const Index> index() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::shared_ptr<const Index> index_for_erasing() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void watch();
  void connect(Duration timeout, Duration patience);
  std::vector<StatedCapacity> stated_capacities() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::shared_ptr<const Index> map_index(Index::Use use);
  std::unique_ptr<KeeperLink> new_link();
  // Makes `link` the anchor, if the keeper answers on it.
  void greet(std::unique_ptr<KeeperLink> link, Duration timeout);
  // Tells the keeper of any change of the capacities, without waiting. True once it has answered everything.
  bool tell_keeper() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  NamespaceId no_namespace() const { return shares_ ? shared_id(0) : kNoNamespace; }  // for a hello
  void await_keeper(Duration timeout);
  void report_counts();

  cluster::AgentSocket agent_socket_;  // from real_socket, so it no longer changes
  const std::vector<std::string> keeper_command_;
  const Interrupted interrupted_;
  const OwningProcess process_;
  std::recursive_mutex first_join_;  // a signal handler may open a cache during it
  bool join_begun_ = false;          // under first_join_
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> shares_ = false;
  std::atomic<bool> has_greeted_ = false;  // any keeper, so it has the rights and the room to map an index
  UserCounts counts_;
  Switchboard switchboard_;

  // Held while a `warn` runs, so that its Cache outlives it. It is never taken under mutex_.
  std::recursive_mutex warning_;
  std::set<const CacheOptions*> members_;  // under warning_

  Mutex mutex_;
  std::condition_variable changed_;
  std::thread thread_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<Worker> worker_ ABSL_GUARDED_BY(mutex_);  // set once
  std::shared_ptr<const Index> index_ ABSL_GUARDED_BY(mutex_);
  // The capacities stand while this link does.
  std::shared_ptr<KeeperLink> anchor_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<KeeperLink>> idle_ ABSL_GUARDED_BY(mutex_);
  std::map<SpaceName, std::multiset<uint64_t>> capacities_ ABSL_GUARDED_BY(mutex_);  // by namespace
  bool untold_ ABSL_GUARDED_BY(mutex_) = false;             // one has ended since the last hello
  uint32_t aliases_ ABSL_GUARDED_BY(mutex_) = 0;            // the index's, when it last told
  std::set<SpaceName> opened_ ABSL_GUARDED_BY(mutex_);      // with a capacity, unknown to the keeper
  std::set<SpaceName> unanswered_ ABSL_GUARDED_BY(mutex_);  // of those, the ones that were sent
  std::vector<EntryRef> writing_ ABSL_GUARDED_BY(mutex_);
  std::set<SpaceName> to_clear_ ABSL_GUARDED_BY(mutex_);  // written to while the index could not be opened
  bool joined_ ABSL_GUARDED_BY(mutex_) = false;
  bool keeper_answers_ ABSL_GUARDED_BY(mutex_) = false;
  Duration waited_in_vain_ ABSL_GUARDED_BY(mutex_){};  // the longest, since the keeper last answered
  bool keeper_dead_ ABSL_GUARDED_BY(mutex_) = false;
  bool warned_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tenure::cache
