// All that a worker has on one device, for one tenancy.
#pragma once

#include "worker/release_queue.h"

namespace tenure::worker {

struct Tenant {
  Tenant(Runtime& runtime, const Ticket& ticket) : port(runtime, ticket), placement(port) {}
  Port port;
  Placement placement;
  ReleaseQueue releases{port, placement};
};

// Awaitable. Frees blocks that are mine, and resumes with ReleaseQueue's answer.
class AwaitedRelease {
 public:
  AwaitedRelease(Tenant& tenant, std::span<const Entry> entries) {
    tenant.releases.release(entries, Instant::max(), [this](Result<bool> result) {
      result_.emplace(std::move(result));
      waiter_.resume();
    });
  }
  AwaitedRelease(const AwaitedRelease&) = delete;
  AwaitedRelease& operator=(const AwaitedRelease&) = delete;

  bool await_ready() const { return result_.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { waiter_ = waiter; }
  Result<bool> await_resume() { return std::move(*result_); }  // NOLINT(bugprone-unchecked-optional-access)

 private:
  std::optional<Result<bool>> result_;
  std::coroutine_handle<> waiter_ = std::noop_coroutine();
};

inline Task<> give_back(Tenant& tenant, Entries entries) {
  AwaitedRelease freeing(tenant, entries);
  co_await freeing;
}

}  // namespace tenure::worker
