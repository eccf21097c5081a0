// When a worker does its chores. Those that fall due together share one wake-up, and one packet to each
// device. journal/chores.md has the figures.
#pragma once

#include "client/worker/router.h"

namespace tenure::worker {

inline constexpr Duration kChorePeriod = 250ms;

// A time within `interval` from now. A chore that goes by these falls on each multiple of kChorePeriod, or of
// a longer interval. Each worker has its own phase, so that those which start together do not act together.
inline Instant next_chore(const Router& router, Duration interval) {
  const Instant now = router.runtime().now();
  const Duration phase = 618034us * (raw(router.grant().head) * kMaxSlots + raw(router.grant().slot));
  const Duration period = std::max(interval, kChorePeriod);
  const Duration left = period - (now.time_since_epoch() + phase) % period;
  return now + left / ((left + interval - 1ns) / interval);
}

}  // namespace tenure::worker
