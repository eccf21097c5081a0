#include "client/library/callbacks.h"

#include <utility>
#include <vector>

#include "client/worker/front/headroom.h"

namespace tenure::library {
namespace {

// One callback that is running, and those that wait for it to return.
struct Running {
  Running() : outer(std::exchange(innermost, this)), depth(outer == nullptr ? 1 : outer->depth + 1) {}
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;
  ~Running() { innermost = outer; }

  static constinit inline thread_local Running* innermost = nullptr;
  Running* const outer;
  const unsigned depth;
  std::vector<UserCallback> next;
};

}  // namespace

unsigned callback_depth() { return Running::innermost == nullptr ? 0 : Running::innermost->depth; }

void run_callback(UserCallback&& callback) noexcept {
  // A callback must not throw, but the program's own may ask for more than there will ever be.
  const worker::OnShortage rule(worker::OnShortage::kSpend);
  Running running;
  std::exchange(callback, nullptr)();
  while (!running.next.empty()) {
    for (UserCallback& next : std::exchange(running.next, {})) std::exchange(next, nullptr)();
  }
}

void run_callback_unnested(UserCallback&& callback) {
  if (Running::innermost == nullptr) return run_callback(std::move(callback));
  Running::innermost->next.push_back(std::move(callback));
}

}  // namespace tenure::library
