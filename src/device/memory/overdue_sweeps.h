// A sweep takes several round trips and one thread, which on a starved device can be too slow for promise 4.
// So once a sweeper's request finds one overdue, every lane takes steps in that sweeper's name.
#pragma once

#include "core/base/mutex.h"
#include "device/memory/memory.h"

namespace tenure::device {

class OverdueSweeps {
 public:
  OverdueSweeps(const Memory& memory, std::function<void()> call_lanes)
      : memory_(memory), call_lanes_(std::move(call_lanes)) {}

  // Call for each request. Like the next, it is safe from any thread.
  void hear(const Identity& who, Op op, DeviceTime now) {
    if (op == Op::kSweep ? who.role != Role::kWorker : who.role == Role::kManager && who.head != kOperator)
      look(who, now);
  }
  // Nobody if no sweep is overdue.
  std::optional<Identity> sweeper(DeviceTime now) const;

 private:
  void look(const Identity& who, DeviceTime now);
  bool is_any_overdue(DeviceTime now) const;

  const Memory& memory_;
  const std::function<void()> call_lanes_;
  std::atomic<DeviceTime> next_look_{};
  mutable Mutex mutex_;
  std::optional<Identity> sweeper_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::device
