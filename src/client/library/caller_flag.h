// How the thread that turns the loop tells one blocked caller to go on. The caller may poll the flag or sleep
// on it, and needs no lock for either.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "core/base/units.h"

namespace tenure::library {

// Nothing else shares its cache line, or the line that is fetched along with that.
class alignas(128) CallerFlag {
 public:
  bool done() const { return state_.load(std::memory_order_acquire) == State::kDone; }

  // The caller may destroy the flag as soon as it reads this.
  void set_done() { state_.store(State::kDone, std::memory_order_release); }
  // Makes a sleep end, or not begin, so that the caller looks whether the loop needs it.
  void nudge() { state_.store(State::kNudged); }
  void clear_nudge() {
    State nudged = State::kNudged;
    state_.compare_exchange_strong(nudged, State::kWaiting);
  }

  // The flag may be gone. The wake-up then finds nobody, or is spurious.
  static void wake(const CallerFlag* flag) { syscall(SYS_futex, flag, FUTEX_WAKE_PRIVATE, 1); }
  // Sleeps unless it is done or nudged, until `until` at the latest. It may also return for no reason.
  void sleep(Instant until) {
    const Duration time = until.time_since_epoch();
    const timespec limit{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
    syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET_PRIVATE, State::kWaiting,
            until == Instant::max() ? nullptr : &limit, nullptr, FUTEX_BITSET_MATCH_ANY);
  }

 private:
  enum class State : uint32_t { kWaiting, kDone, kNudged };
  std::atomic<State> state_ = State::kWaiting;
};

}  // namespace tenure::library
