// All that a worker has on one device, for one tenancy.
#pragma once

#include "client/worker/middle/release_queue.h"

namespace tenure::worker {

struct DeviceTenancy {
  DeviceTenancy(Runtime& runtime, const Ticket& ticket) : session(runtime, ticket), search(session) {}
  DeviceSession session;
  Placement search;
  ReleaseQueue releases{session, search};
};

inline Error why_lost(const DeviceSession& session) {
  return session.closed() ? worker_closed() : fenced(session.cause());
}

// Awaitable. Frees blocks that are mine, and resumes with ReleaseQueue's answer.
class AwaitedRelease {
 public:
  AwaitedRelease(DeviceTenancy& tenancy, std::span<const TableEntry> entries) {
    tenancy.releases.release(entries, Instant::max(), [this](Result<bool> result) {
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

inline Task<> give_back(DeviceTenancy& tenancy, Entries entries) {
  AwaitedRelease freeing(tenancy, entries);
  co_await freeing;
}

}  // namespace tenure::worker
