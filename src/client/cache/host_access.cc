#include "client/cache/host_access.h"

#include <fmt/core.h>
#include <pthread.h>

#include "client/cache/call.h"
#include "client/cache/keeper_start.h"
#include "client/cache/silences.h"
#include "client/library/grant_reader.h"
#include "core/net/socket.h"

namespace tenure::cache {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kStartTimeout = 10s;  // for an interpreter to start on a busy machine
constexpr Duration kJoinTimeout = 3s;
constexpr Duration kReplyCheck = 10ms;  // another thread may take the reply that this one waits for
// One hello states them all.
constexpr size_t kMostCapacities = (net::kMaxMessageBytes - sizeof(KeeperRequest)) / sizeof(StatedCapacity);

struct Accesses {
  const OwningProcess process;
  const Accesses* inherited = nullptr;  // kept within reach, or it would count as a leak
  Mutex mutex;
  std::map<std::filesystem::path, std::weak_ptr<HostAccess>> by_socket ABSL_GUARDED_BY(mutex);
};

// Never destroyed, since a Cache may be used until the process ends. A forked child starts with none.
Accesses& own_accesses() {
  static std::atomic<Accesses*> latest = nullptr;
  Accesses* found = latest;
  if (found != nullptr && found->process.is_this()) return *found;
  auto own = std::make_unique<Accesses>();
  own->inherited = found;
  return latest.compare_exchange_strong(found, own.get()) ? *own.release() : *found;
}

}  // namespace

std::shared_ptr<HostAccess> HostAccess::of(const cluster::AgentSocket& agent_socket,
                                           const CacheOptions& options) {
  Accesses& all = own_accesses();
  const MutexLock lock(all.mutex);
  std::shared_ptr<HostAccess> access = all.by_socket[agent_socket.path].lock();
  if (!access) {
    // A forked child leaks it, because its thread and its locks were the parent's.
    access.reset(new HostAccess(agent_socket, options.keeper_command), [](HostAccess* self) {
      if (!self->is_inherited()) delete self;
    });
    all.by_socket[agent_socket.path] = access;
  }
  return access;
}

HostAccess::HostAccess(cluster::AgentSocket agent_socket, std::vector<std::string> keeper_command)
    : agent_socket_(std::move(agent_socket)),
      keeper_command_(std::move(keeper_command)),
      interrupted_([this] { return stopping_ || Call::is_interrupted(); }) {}

HostAccess::~HostAccess() {
  {
    const MutexLock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
  if (!worker_) return;
  counts_.report(*worker_, index_ && index_->stands() ? index_.get() : nullptr);
  worker_->close(1s);  // an exit should not wait for a dead device; the agent cleans up
}

void HostAccess::join(const CacheOptions& options, Duration patience) {
  {
    const std::scoped_lock warning(warning_);
    const MutexLock lock(mutex_);
    if (options.capacity) {
      if (capacities_.size() == kMostCapacities && !capacities_.contains(SpaceName(options))) {
        throw std::invalid_argument(fmt::format(
            "a process may have {} namespaces open with a capacity: close one first", kMostCapacities));
      }
      capacities_[SpaceName(options)].insert(*options.capacity);
      opened_.emplace(options);
    }
    members_.insert(&options);
    warned_ = false;  // this one has not heard
  }
  if (const std::scoped_lock joining(first_join_); !std::exchange(join_begun_, true)) {
    connect(options.timeout, patience);
    const MutexLock lock(mutex_);
    joined_ = true;
    start_thread();
  }
  counts_.open(options, known_view().index.get());
  if (options.capacity) await_keeper(options.timeout);
}

void HostAccess::leave(const CacheOptions& options) {
  counts_.close(options);
  const std::scoped_lock warning(warning_);
  if (members_.erase(&options) == 0 || !options.capacity) return;
  const MutexLock lock(mutex_);
  std::multiset<uint64_t>& stated = capacities_.at(SpaceName(options));
  stated.erase(stated.find(*options.capacity));
  if (stated.empty()) capacities_.erase(SpaceName(options));
  untold_ = true;
  tell_keeper();
}

HostAccess::Writing::Writing(HostAccess& host, EntryRef reserved) : host_(host), reserved_(reserved) {
  const MutexLock lock(host_.mutex_);
  host_.writing_.push_back(reserved_);
}

HostAccess::Writing::~Writing() {
  if (host_.is_inherited()) return;
  const MutexLock lock(host_.mutex_);
  host_.writing_.erase(std::ranges::find(host_.writing_, reserved_));
}

void HostAccess::start_thread() {
  if (thread_.joinable()) return;
  // The program's signals are for its own threads. IndexMapping needs SIGBUS.
  const SignalsHeldOff held_off(SIGBUS);
  try {
    thread_ = std::thread([this] { watch(); });
  } catch (const std::system_error&) {
    // The process is at its limit of threads. Every call tries again.
  }
}

void HostAccess::watch() {
  pthread_setname_np(pthread_self(), "tenure-cache");
  SilenceCheck silences;
  for (Duration pause = kCheckInterval;;) {
    bool in_order = false;
    {
      const MutexLock lock(mutex_);
      if (!stopping_) mutex_.wait(changed_, Instant::clock::now() + pause);
      if (stopping_) return;
      if (anchor_ && anchor_->has_ended()) {
        anchor_.reset();
        keeper_answers_ = false;
        keeper_dead_ = true;
      }
      tell_keeper();
      in_order = keeper_answers_ && index_ && index_->stands();
      for (const EntryRef reserved : writing_) {
        if (index_) index_->touch_unfinished(reserved);
      }
    }
    report_counts();
    if (const IndexAndWorker view = known_view(); view.index) silences.tend(*view.worker, *view.index);
    switchboard_.close_idle();
    if (!in_order) connect(kJoinTimeout, Duration::max());
    pause = in_order ? kCheckInterval : kRetryInterval;
  }
}

void HostAccess::connect(Duration timeout, Duration patience) {
  try {
    agent_socket_.check_folder();
    std::unique_ptr<KeeperLink> link =
        reach_keeper(agent_socket_.path, keeper_command_, std::min(kStartTimeout, patience), interrupted_);
    if (view().worker == nullptr) {
      auto worker = std::make_unique<Worker>(tenure::connect({.socket = agent_socket_.path,
                                                              .name = kCacheUserName,
                                                              .timeout = std::min(kJoinTimeout, patience),
                                                              .interrupted = interrupted_}));
      // A slot is kept only if the keeper had its own meanwhile. It may be the one that the next keeper
      // needs.
      if (link->has_ended()) throw NoKeeper("the keeper has gone");
      agent_socket_.check_folder();
      std::shared_ptr<agent::CountFile> count_file = library::GrantReader::count_file(*worker);
      const MutexLock lock(mutex_);
      worker_ = std::move(worker);
      counts_.copy_to(std::move(count_file));
    }
    greet(std::move(link), timeout);
  } catch (const std::exception& error) {
    lose_keeper(error);
  }
}

std::vector<StatedCapacity> HostAccess::stated_capacities() const {
  std::vector<StatedCapacity> stated;
  for (const auto& [name_space, all] : capacities_)
    stated.push_back({name_space.id_in(*index_), *all.rbegin()});
  return stated;
}

// It opens no namespace, because what the anchor has stated still stands.
void HostAccess::greet(std::unique_ptr<KeeperLink> link, Duration timeout) {
  KeeperRequest hello{.verb = Verb::kHello, .space = no_namespace()};
  std::vector<StatedCapacity> stated;
  std::shared_ptr<const Index> present;
  {
    const MutexLock lock(mutex_);
    present = index();
    if (!present) throw NoKeeper("the keeper has no index");
    keeper_dead_ = false;
    hello.index = index_->header().id;
    stated = stated_capacities();
  }
  counts_.use_ledger(Ledger::open(agent_socket_.path), present.get());
  link->ask<CacheStats>(hello, bytes_of_all(stated), timeout, interrupted_);
  const MutexLock lock(mutex_);
  anchor_ = std::move(link);
  idle_.clear();
  keeper_answers_ = true;
  has_greeted_ = true;
  keeper_dead_ = false;  // another thread may have seen the last one's end meanwhile
  waited_in_vain_ = 0s;
  warned_ = false;
  untold_ = true;  // a cache may have been closed meanwhile
  opened_.merge(std::exchange(unanswered_, {}));
  tell_keeper();
}

void HostAccess::note_sharing() {
  if (shares_ || shares_.exchange(true)) return;
  const MutexLock lock(mutex_);
  untold_ = true;
  tell_keeper();
}

void HostAccess::note_erasure(const SpaceIdentity& space) {
  const MutexLock lock(mutex_);
  if (!index_ || index_->header().any_erased == 0) return;
  const std::optional<SpaceOwner> owner = index_->owner_of(index_->id_of(space));
  if (!owner || owner->notes.is_ruled == 0) return;
  untold_ = true;
  tell_keeper();
}

bool HostAccess::tell_keeper() {
  if (!anchor_ || !index_) return false;
  // A capacity may have been stated under an id that has gone to another name.
  if (const uint32_t aliases = index_->annex().aliases; std::exchange(aliases_, aliases) != aliases)
    untold_ = true;
  while (untold_ || !opened_.empty()) {
    KeeperRequest hello{.verb = Verb::kHello, .index = index_->header().id, .space = no_namespace()};
    Bytes items =
        opened_.empty() ? Bytes() : name_namespace(hello, opened_.begin()->identity_in(*index_), *index_);
    append(items, bytes_of_all(stated_capacities()));
    if (!anchor_->post(hello, items)) return false;
    if (opened_.empty()) {
      untold_ = false;
    } else {
      unanswered_.insert(opened_.extract(opened_.begin()));
    }
  }
  if (anchor_->take_replies() > 0) return false;
  unanswered_.clear();
  return true;
}

// It holds no lock while it waits, since `interrupted_` may run a signal handler that opens or closes a
// cache.
void HostAccess::await_keeper(Duration timeout) {
  for (const Instant deadline = Instant::clock::now() + timeout;;) {
    std::shared_ptr<const KeeperLink> link;
    {
      const MutexLock lock(mutex_);
      if (tell_keeper() || !keeper_answers_) return;
      link = anchor_;
    }
    if (link->has_ended()) return lose_keeper(std::runtime_error("the keeper has gone"));
    if (Instant::clock::now() >= deadline) return lose_keeper(SilentKeeper(timeout));
    if (!link->has_reply(kReplyCheck) && interrupted_()) return lose_keeper(SilentKeeper(0s));
  }
}

void HostAccess::lose_keeper(const std::exception& why) {
  {
    const MutexLock lock(mutex_);
    if (std::exchange(keeper_answers_, false)) changed_.notify_all();
    // Another thread may have greeted the next keeper meanwhile.
    keeper_dead_ |= dynamic_cast<const NoKeeper*>(&why) != nullptr && (!anchor_ || anchor_->has_ended());
    const auto* const silence = dynamic_cast<const SilentKeeper*>(&why);
    waited_in_vain_ = silence != nullptr ? std::max(waited_in_vain_, silence->waited()) : 0s;
    if (std::exchange(warned_, true) || stopping_) return;
  }
  const std::string text =
      fmt::format("the cache at {} is out of reach for now: {}", agent_socket_.path.string(), why.what());
  const std::scoped_lock warning(warning_);
  for (const CacheOptions* member : std::set(members_)) {  // a `warn` may open or close another
    if (members_.contains(member) && member->warn) Call::call_back([&] { member->warn(text); });
  }
}

std::shared_ptr<const Index> HostAccess::map_index(Index::Use use) {
  std::shared_ptr<const Index> index = Index::map(keeper_file(agent_socket_.path, "index"), use);
  if (index) agent_socket_.check_folder();
  return index;
}

std::shared_ptr<const Index> HostAccess::index() {
  if (index_ && index_->stands()) return index_;
  index_.reset();
  index_ = map_index(Index::Use::kAny);
  if (index_) {
    for (const SpaceName& name : std::exchange(to_clear_, {}))
      name.shared ? void(index_->clear(identity_of(name.text))) : index_->clear(index_->id_of(name.text));
  }
  return index_;
}

std::shared_ptr<const Index> HostAccess::index_for_erasing() {
  try {
    return index();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::not_enough_memory) throw;
  }
  return map_index(Index::Use::kErasing);
}

// Another process may have set a value through the next keeper, before this one's thread has looked for it.
// So a call goes without an index only by its own dial: what other threads have noted may be of the last one.
HostAccess::IndexAndWorker HostAccess::view() {
  IndexAndWorker view = known_view();
  if (view.index || !has_greeted_) return view;
  try {
    new_link();
    const MutexLock lock(mutex_);
    return {index(), worker_.get()};
  } catch (const std::runtime_error&) {
    return view;  // the thread warns of that
  }
}

HostAccess::IndexAndWorker HostAccess::known_view() {
  IndexAndWorker view;
  {
    const MutexLock lock(mutex_);
    if (joined_) start_thread();
    view = {keeper_dead_ || !worker_ ? nullptr : index_, worker_.get()};
  }
  if (view.index && !view.index->stands()) view.index.reset();
  return view;
}

bool HostAccess::erase_in(const CacheOptions& options, const std::function<void(const Index&)>& erase) {
  for (std::shared_ptr<const Index> present; !present || !present->stands(); erase(*present)) {
    const MutexLock lock(mutex_);
    try {
      present = index_for_erasing();
    } catch (const std::runtime_error&) {
      to_clear_.emplace(options);
      return false;
    }
    if (!present) return false;
  }
  return true;
}

void HostAccess::count_gets(const CacheOptions& options, const Index* index, uint64_t hits, uint64_t misses,
                            uint64_t remote) {
  if (index != nullptr) index->count_gets(hits, misses);
  counts_.add(options, CacheEvent::kLocalHit, hits - remote);
  counts_.add(options, CacheEvent::kRemoteHit, remote);
  counts_.add(options, CacheEvent::kMiss, misses);
}

void HostAccess::count_gets(const CacheOptions& options, const Index* index, std::span<const CacheGet> items,
                            uint64_t remote) {
  // A caller that is told of a longer value asks again.
  const auto is_miss = [](const CacheGet& item) { return !item.loaded && (item.exact || !item.size); };
  count_gets(options, index, std::ranges::count(items, true, &CacheGet::loaded),
             std::ranges::count_if(items, is_miss), remote);
}

void HostAccess::count_sets(const CacheOptions& options, std::span<const CacheSet> items) {
  const uint64_t stored = std::ranges::count(items, true, &CacheSet::stored);
  counts_.add(options, CacheEvent::kStored, stored);
  counts_.add(options, CacheEvent::kFailed, items.size() - stored);
}

void HostAccess::report_counts() {
  const IndexAndWorker present = view();
  if (present.worker != nullptr) counts_.report(*present.worker, present.index.get());
}

std::unique_ptr<KeeperLink> HostAccess::borrow_link(Duration timeout) {
  bool is_greeted = false;
  {
    const MutexLock lock(mutex_);
    if (!worker_ || timeout <= waited_in_vain_) return nullptr;
    while (keeper_answers_ && !idle_.empty()) {
      std::unique_ptr<KeeperLink> link = std::move(idle_.back());
      idle_.pop_back();
      if (!link->has_ended()) return link;
    }
    is_greeted = keeper_answers_ && !anchor_->has_ended();
  }
  // The thread looks only now and then. No set may come before the capacities.
  if (!is_greeted) greet(new_link(), timeout);
  return new_link();
}

std::unique_ptr<KeeperLink> HostAccess::new_link() {
  auto link = std::make_unique<KeeperLink>(agent_socket_.path);
  agent_socket_.check_folder();
  return link;
}

void HostAccess::give_back(std::unique_ptr<KeeperLink> link) {
  const MutexLock lock(mutex_);
  idle_.push_back(std::move(link));
}

}  // namespace tenure::cache
