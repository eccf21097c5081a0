// A lock for sections that last nanoseconds. It costs one atomic operation, where a mutex costs two.
#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <thread>

#include "core/base/system.h"

namespace tenure::worker {

class ABSL_LOCKABLE SpinLock {
 public:
  class ABSL_SCOPED_LOCKABLE Hold {
   public:
    explicit Hold(SpinLock& lock) ABSL_EXCLUSIVE_LOCK_FUNCTION(lock) : lock_(lock) {
      if (lock_.held_.exchange(true, std::memory_order_acquire)) lock_.wait();
    }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() ABSL_UNLOCK_FUNCTION() { lock_.held_.store(false, std::memory_order_release); }

   private:
    SpinLock& lock_;
  };

 private:
  static constexpr unsigned kFewestPauses = 128;
  static constexpr unsigned kMostPauses = 1024;

  // Waiters back off, so that the holder keeps the line in its cache. If it seems to have lost its core,
  // they offer theirs.
  void wait() {
    for (unsigned pauses = kFewestPauses;
         held_.load(std::memory_order_relaxed) || held_.exchange(true, std::memory_order_acquire);
         pauses = std::min(2 * pauses, kMostPauses)) {
      for (unsigned count = 0; count < pauses; ++count) relax_cpu();
      if (pauses == kMostPauses) std::this_thread::yield();
    }
  }

  std::atomic<bool> held_ = false;
};

}  // namespace tenure::worker
