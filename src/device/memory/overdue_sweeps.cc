#include "device/memory/overdue_sweeps.h"

#include "core/protocol/lease.h"

namespace tenure::device {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kOverdue = kSweepWaitsFor + 200ms;  // so no lease holds a step back

}  // namespace

void OverdueSweeps::look(const Identity& who, DeviceTime now) {
  if (!call_lanes_ || now < next_look_.load()) return;
  next_look_ = now + kLookInterval;
  if (!is_any_overdue(now)) return;
  {
    const MutexLock lock(mutex_);
    sweeper_ = who;
  }
  call_lanes_();
}

std::optional<Identity> OverdueSweeps::sweeper(DeviceTime now) const {
  if (!is_any_overdue(now)) return std::nullopt;
  const MutexLock lock(mutex_);
  return sweeper_;
}

bool OverdueSweeps::is_any_overdue(DeviceTime now) const {
  for (Head head{}; raw(head) < get(memory_.header().heads_seen); head = head + 1) {
    const HeadRecord& record = memory_.head(head);
    if (get(record.stale) != 0 && get(record.tenancy).standing() != Standing::kFencing &&
        now >= get(record.fenced_at) + kOverdue)
      return true;
  }
  return false;
}

}  // namespace tenure::device
