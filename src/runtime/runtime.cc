#include "runtime/runtime.h"

namespace tenure {

Runtime::Timer Runtime::at(Instant when, Callback callback) {
  const Timer::Key key(when, ++timers_made_);
  timers_.emplace(key, std::move(callback));
  return {this, key};
}

std::optional<Instant> Runtime::next_timer() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->first.first;
}

void Runtime::run_due_timers() {
  if (timers_.empty()) return;
  const Instant due = now();
  while (!timers_.empty() && timers_.begin()->first.first <= due) timers_.extract(timers_.begin()).mapped()();
}

}  // namespace tenure
