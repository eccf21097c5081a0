// Manners for a thread that polls instead of sleeping.
#pragma once

#include <sched.h>

#include <algorithm>

#include "core/base/cgroup.h"
#include "core/base/system.h"

namespace tenure::net {

inline Instant steady_now() { return std::chrono::steady_clock::now(); }

// How long this thread has had a core. It takes a system call.
inline Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

// A poller yields now and then, since the peer that it waits for may be waiting for its core. If the core
// goes to a thread that keeps it, polling is worse than sleeping, for only a sleeper is woken ahead of
// such a thread. So it then stops for a while, and for longer each time.
//
// Polling also counts against a CPU quota, and a process that has used its quota is stopped for tens of
// milliseconds. So nothing polls unless the quota has a core for that and one to spare.
class Spinner {
 public:
  bool allowed(Instant now) const { return kIsAffordable && now >= resume_at_; }

  // Call when the poll has found something, or begins.
  void reset(Instant now) { yield_at_ = now + kYieldInterval; }

  // Call when it has found nothing.
  void pause(Instant now) {
    if (now < yield_at_) return relax_cpu();
    sched_yield();
    const Instant back = steady_now();
    reset(back);
    if (back - now < kHogged) return;
    rest_ = now < resume_at_ + kForgetAfter ? std::min(2 * rest_, kLongestRest) : kHogged;
    resume_at_ = back + rest_;
  }

 private:
  static inline const bool kIsAffordable = cpu_quota() >= 2;
  static constexpr Duration kYieldInterval = 10us;
  static constexpr Duration kHogged = 1ms;
  static constexpr Duration kForgetAfter = 20ms;
  static constexpr Duration kLongestRest = 256ms;

  Instant yield_at_{};
  Instant resume_at_{};
  Duration rest_{};
};

}  // namespace tenure::net
