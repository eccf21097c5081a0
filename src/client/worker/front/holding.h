// What stands behind a claim's handle.
#pragma once

#include "client/worker/device_tenancy.h"
#include "client/worker/front/spin_lock.h"
#include "core/base/system.h"

namespace tenure::worker {

struct HoldingSlab;
struct Origin;

// A handle dies once: when it is released or given, or when its session is lost. No request is made for a
// dead one, or for one whose give is under way.
struct Holding {
  struct DrainWait {
    uint64_t turn = 0;
    uint32_t accesses = 0;  // that began before it, and have not ended
    std::coroutine_handle<> coroutine;
  };

  enum class Permits : uint8_t { kNone, kIssued, kGiving, kEnded };

  // What few claims need. A worker may hold millions, and each release finds its holding out of cache.
  struct Extras {
    std::shared_ptr<Origin> origin;  // the offer that it came from, if any
    std::vector<bool> gaps;          // by entry: released on its own. Empty if none was
    std::vector<DrainWait> waiters;
    uint64_t turns = 0;         // how many have ever waited
    bool let_go_twice = false;  // so if a give of it is refused, nobody wants it back
  };

  Entries entries;  // in the order that offsets run through them; never changed
  std::shared_ptr<DeviceTenancy> tenancy;
  std::unique_ptr<Extras> extras;
  // What a program's claim keeps alive. A blank holding keeps it too, so a take changes no shared count.
  std::shared_ptr<void> library;
  uint64_t id = 0;
  HoldingSlab* slab = nullptr;
  // These two are atomic so that a drop can see, from its own thread, that it has the only Handle. One thread
  // at a time writes them.
  std::atomic<uint32_t> handles = 0;
  std::atomic<bool> let_go = true;
  bool condemned = false;  // under the ledger's lock: a drop of it waits for the middle
  std::atomic<Permits> permits = Permits::kNone;
  std::atomic<bool> released_in_part = false;  // if so, a drop's thread may ask holds()
  uint32_t accesses = 0;

  uint32_t add_handles(int change) {
    const uint32_t count = handles.load(std::memory_order_relaxed) + change;
    handles.store(count, std::memory_order_release);
    return count;
  }
  Extras& need_extras() { return extras ? *extras : *(extras = std::make_unique<Extras>()); }
  bool holds(size_t index) const { return !extras || extras->gaps.empty() || !extras->gaps[index]; }
  template <typename Visit>
  void for_each_held(Visit visit) const {
    for (size_t index = 0; index < entries.size(); ++index) {
      if (holds(index)) visit(entries[index]);
    }
  }
  Entries held() const {
    Entries all;
    all.reserve(entries.size());
    for_each_held([&all](const TableEntry& entry) { all.push_back(entry); });
    return all;
  }

  // Returns what end_access needs.
  uint64_t begin_access() {
    ++accesses;
    return extras ? extras->turns : 0;
  }
  void end_access(uint64_t turns_before) {
    --accesses;
    if (!extras) return;
    std::vector<DrainWait>& waiters = extras->waiters;
    for (DrainWait& waiter : waiters) waiter.accesses -= waiter.turn > turns_before ? 1 : 0;
    while (!waiters.empty() && waiters.front().accesses == 0) {
      const std::coroutine_handle<> first = waiters.front().coroutine;
      waiters.erase(waiters.begin());
      first.resume();
    }
  }

  // Awaitable: until no access that has begun can still reach the device, be it through this holding or a raw
  // store to its blocks. Later ones do not hold it up.
  struct Drained {
    Holding& holding;
    bool await_ready() const { return holding.accesses == 0; }
    void await_suspend(std::coroutine_handle<> waiter) {
      Extras& extras = holding.need_extras();
      extras.waiters.push_back({++extras.turns, holding.accesses, waiter});
    }
    void await_resume() const {}
  };
  Drained drained();
  // Whether its entries may go to the outbox as they are, with nothing to wait for.
  bool may_leave_at_once() const;
};

// A counted reference to a Holding. Like all of the middle, it is for one thread at a time.
class Handle {
 public:
  Handle() = default;
  Handle(Holding* holding) : holding_(holding) {  // NOLINT(google-explicit-constructor)
    if (holding_ != nullptr) holding_->add_handles(1);
  }
  Handle(const Handle& other) : Handle(other.holding_) {}
  Handle(Handle&& other) noexcept : holding_(other.detach()) {}
  Handle& operator=(Handle other) noexcept {
    std::swap(holding_, other.holding_);
    return *this;
  }
  ~Handle();

  // These two let a reference be kept as a bare pointer.
  Holding* detach() { return std::exchange(holding_, nullptr); }
  static Handle adopt(Holding* detached) {
    Handle handle;
    handle.holding_ = detached;
    return handle;
  }

  Holding* get() const { return holding_; }
  Holding* operator->() const { return holding_; }
  Holding& operator*() const { return *holding_; }
  explicit operator bool() const { return holding_ != nullptr; }
  bool operator==(const Handle&) const = default;

 private:
  Holding* holding_ = nullptr;
};

// Keeps the holdings, in slabs. One lives until it has been let go and has no Handle, even past the ledger.
class HoldingLedger {
 public:
  HoldingLedger();
  ~HoldingLedger();

  Handle add(std::shared_ptr<DeviceTenancy> tenancy, Entries entries);

  // Maps the memory for that many more now, since a failure later could not be undone. False if there is
  // none.
  bool reserve(size_t count) { return count <= spare_.size() || map_ahead(count - spare_.size()); }

  // Blank holdings, for the stock to fill in and to empty again on its callers' threads.
  std::vector<Holding*> lend_blanks(size_t count);
  static void return_blanks(std::span<Holding* const> blanks);
  // Makes a blank one a detached Handle. REQUIRES: it has as many entries.
  void fill(Holding& blank, const std::shared_ptr<DeviceTenancy>& tenancy,
            std::span<const TableEntry> entries) ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock) {
    std::ranges::copy(entries, blank.entries.data());
    if (blank.tenancy != tenancy) blank.tenancy = tenancy;
    publish(blank);
  }
  // Makes a detached Handle blank, unless the middle still has business with it.
  bool try_to_empty(Holding& holding) ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock) {
    if (holding.condemned || holding.handles > 1 || holding.let_go || holding.extras ||
        holding.entries.capacity() > kEntriesKept) {
      return false;
    }
    holding.let_go.store(true, std::memory_order_relaxed);
    holding.handles.store(0, std::memory_order_relaxed);
    return true;
  }

  // False if it was let go before. REQUIRES: the caller has a Handle to it.
  bool remove(Holding& holding) {
    if (holding.let_go && holding.extras) holding.extras->let_go_twice = true;
    if (holding.let_go) return false;
    holding.let_go.store(true, std::memory_order_relaxed);
    return true;
  }

  // Undoes remove(), for a give that was refused.
  void restore(const Handle& handle);

  // The block's word, if a claim holds it now. The first call walks all holdings, and from then on each new
  // one notes its blocks, so a worker that never asks pays nothing. Throws std::system_error if it cannot map
  // memory for that.
  std::optional<Word> word_if_claimed(DeviceTenancy& tenancy, Block block);

  // Gives back the memory of empty slabs, if they are many. Not during a walk over handles().
  void trim() {
    if (empty_slabs_ > 1 + slabs_.size() / 4) free_empty_slabs();
  }

  class Iterator {
   public:
    Iterator(const HoldingLedger& ledger, bool draining_too) : ledger_(&ledger), draining_too_(draining_too) {
      ++*this;
    }
    const Handle& operator*() const { return current_; }
    Iterator& operator++();
    bool operator==(std::default_sentinel_t /*end*/) const { return !current_; }

   private:
    const HoldingLedger* ledger_;
    bool draining_too_;
    Handle current_;
    std::span<Holding> rest_;  // of the current slab
    size_t next_slab_ = 0;
  };
  struct Handles {
    Iterator begin() const { return {ledger, draining_too}; }
    static std::default_sentinel_t end() { return {}; }
    const HoldingLedger& ledger;
    bool draining_too = false;
  };
  // Those that have not been let go, in no order. They may be let go during the walk.
  Handles handles() const { return {*this}; }
  // The same, with those whose blocks cannot leave until an access has ended.
  Handles handles_and_draining() const { return {*this, true}; }

  // It covers the moments at which a holding begins, is emptied, or is met by a walk. The stock shares it.
  alignas(64) mutable SpinLock lock;

 private:
  friend class Handle;
  static constexpr size_t kEntriesKept =
      32;  // a blank holding keeps room for these, so a take allocates nothing

  // Where a block was last in a claim. Only the holding can say whether it still is.
  struct Place {
    Holding* holding;
    size_t index;
  };

  static void recycle(Holding& holding);
  void publish(Holding& holding) ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock) {
    holding.id = ++ids_;
    holding.condemned = false;
    holding.permits.store(Holding::Permits::kNone, std::memory_order_relaxed);
    holding.released_in_part.store(false, std::memory_order_relaxed);
    holding.handles.store(1, std::memory_order_relaxed);
    holding.let_go.store(false, std::memory_order_relaxed);
    if (notes_places_) note_places(holding);
  }
  void note_places(Holding& holding) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock);
  void find_places(DeviceTenancy& tenancy);
  bool map_ahead(size_t count);
  Holding& take_spare();
  void free_empty_slabs();

  uint64_t ids_ ABSL_GUARDED_BY(lock) = 0;
  bool notes_places_ ABSL_GUARDED_BY(lock) = false;
  alignas(64) std::vector<std::unique_ptr<HoldingSlab>> slabs_;
  std::vector<Mapping> ahead_;   // for the next slabs
  std::vector<Holding*> spare_;  // the latest is used first, since it is still in cache
  size_t empty_slabs_ = 0;
  uint64_t trims_ = 1;  // places from before the latest may lie in slabs that are gone
};

inline Handle::~Handle() {
  if (holding_ != nullptr && holding_->add_handles(-1) == 0 && holding_->let_go)
    HoldingLedger::recycle(*holding_);
}

}  // namespace tenure::worker
