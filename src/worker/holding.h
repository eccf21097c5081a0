// What stands behind a claim's handle.
#pragma once

#include <string>

#include "worker/placement.h"

namespace tenure::worker {

// A port, with what the worker knows of its device's free blocks.
struct Tenant {
  Tenant(Runtime& runtime, const Ticket& ticket) : port(runtime, ticket), placement(port) {}
  Port port;
  Placement placement;
};

// Frees blocks that are mine. A miss can only mean that an earlier sending of the same CAS won.
inline Task<> give_back(Tenant& tenant, Entries entries) {
  Port::Pass freeing = tenant.port.pass(entries, Owner());
  tenant.placement.count_release(entries.size());
  co_await freeing;
  tenant.placement.pass_on(entries);
}

struct Origin;

// A handle dies once: when it is released or given, or when its port is lost. No request is made for a dead
// one, or for one whose give is under way.
struct Holding {
  struct Waiter {
    uint64_t turn = 0;
    uint32_t accesses = 0;  // that began before it, and have not ended
    std::coroutine_handle<> coroutine;
  };

  // What few claims need. A worker may hold millions, and each release finds its holding out of cache.
  struct Extras {
    std::string tag;
    std::shared_ptr<Origin> origin;  // the offer that it came from, if any
    std::vector<bool> gaps;          // by entry: released on its own. Empty if none was
    std::vector<Waiter> waiters;
    uint64_t turns = 0;         // how many have ever waited
    bool let_go_twice = false;  // so if a give of it is refused, nobody wants it back
  };

  Entries entries;  // in the order that offsets run through them; never changed
  std::shared_ptr<Tenant> tenant;
  std::unique_ptr<Extras> extras;
  uint64_t id = 0;
  uint32_t place = 0;  // in the ledger
  uint32_t accesses : 31 = 0;
  uint32_t let_go : 1 = 0;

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
    for_each_held([&all](const Entry& entry) { all.push_back(entry); });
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
    std::vector<Waiter>& waiters = extras->waiters;
    for (Waiter& waiter : waiters) waiter.accesses -= waiter.turn > turns_before ? 1 : 0;
    while (!waiters.empty() && waiters.front().accesses == 0) {
      const std::coroutine_handle<> first = waiters.front().coroutine;
      waiters.erase(waiters.begin());
      first.resume();
    }
  }

  // Awaitable: until no access that has begun can still reach the device. Later ones do not hold it up.
  struct Drained {
    Holding& holding;
    bool await_ready() const { return holding.accesses == 0; }
    void await_suspend(std::coroutine_handle<> waiter) {
      Extras& extras = holding.need_extras();
      extras.waiters.push_back({++extras.turns, holding.accesses, waiter});
    }
    void await_resume() const {}
  };
  Drained drained() { return {*this}; }
};
using Handle = std::shared_ptr<Holding>;

// The handles that have not been let go.
class Ledger {
 public:
  Handle add(std::shared_ptr<Tenant> tenant, Entries entries) {
    Handle handle = make_recycled<Holding>();
    handle->id = ++ids_;
    handle->tenant = std::move(tenant);
    handle->entries = std::move(entries);
    handle->place = handles_.size();
    return handles_.emplace_back(std::move(handle));
  }

  // False if it was let go before.
  bool remove(Holding& holding) {
    if (holding.let_go && holding.extras) holding.extras->let_go_twice = true;
    if (holding.let_go) return false;
    holding.let_go = true;
    handles_.back()->place = holding.place;
    std::swap(handles_[holding.place], handles_.back());
    handles_.pop_back();
    return true;
  }

  // Undoes remove(), for a give that was refused.
  void restore(Handle handle) {
    handle->let_go = false;
    handle->place = handles_.size();
    handles_.push_back(std::move(handle));
  }

  const std::deque<Handle>& handles() const { return handles_; }

 private:
  std::deque<Handle> handles_;  // growing a vector would stall a claim
  uint64_t ids_ = 0;
};

}  // namespace tenure::worker
