// What the workers' lines have yet to move, and so whether there is time for more.
//
// Nothing is refused until an access has missed its timeout. Those that are as hurried are then refused while
// the backlog would take an eighth of theirs, since all lines move at once and a large value needs several
// times as long as the backlog. That limit doubles until the next miss, or until it is gone.
// The figures are in journal/booking-long-accesses.md.
#pragma once

#include <map>

#include "core/base/mutex.h"
#include "core/protocol/booking.h"
#include "device/memory/guard.h"
#include "device/memory/sync.h"

namespace tenure::device {

// Safe from any thread.
class Bookings {
 public:
  void note_moved(const Caller& caller, uint64_t bytes) {
    if (bytes >= kLeastCounted && caller.role == Role::kWorker) moved_by(caller.head, caller.slot) += bytes;
  }
  Crowding book(const Caller& caller, const Booking& booking, DeviceTime now);

 private:
  // Small accesses should not share a cache line for this.
  static constexpr uint64_t kLeastCounted = 16 << 10;

  struct Line {
    double owed = 0;  // bytes
    DeviceTime deadline{};
    DeviceTime moved_at{};
    uint64_t moved = 0;  // as last seen
  };
  struct Miss {
    void renew(DeviceTime now, Duration missed);
    // The part of such a timeout that the backlog may take. From 1 up there is no limit.
    double allowance(DeviceTime now, Duration asked) const;

    DeviceTime at{};
    Duration timeout{};
  };
  struct Host {
    std::map<Slot, Line> lines;
    double served = 0;   // bytes, which fade
    double longest = 0;  // of its bookings
    double sample = 0;
    double best_pace = 0;    // since its last miss
    double others_pace = 0;  // as pace_, but without it
    DeviceTime booked_at{};
    Miss miss;
  };

  std::atomic<uint64_t>& moved_by(Head head, Slot slot) const { return moved_[raw(head)][raw(slot)]; }
  void settle(DeviceTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  double backlog(const Host& own, Slot slot, const Booking& booking, DeviceTime now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  double favour(const Host& own) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  SparseArray<std::array<std::atomic<uint64_t>, kMaxSlots>> moved_{kMaxHeads};

  Mutex mutex_;
  std::map<Head, Host> hosts_ ABSL_GUARDED_BY(mutex_);
  Miss miss_ ABSL_GUARDED_BY(mutex_);        // that concerns every host
  double pace_ ABSL_GUARDED_BY(mutex_) = 0;  // the most bytes a second, which fades
  DeviceTime tried_at_ ABSL_GUARDED_BY(mutex_){};
  DeviceTime sample_began_ ABSL_GUARDED_BY(mutex_){};
  double sample_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenure::device
