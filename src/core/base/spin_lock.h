// A lock for sections that last nanoseconds. It costs one atomic operation, where a mutex costs two.
#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <cstdint>

namespace tenure {

// A waiter calls `kPause` after each try that fails, with the number of those before. Zero bytes are
// unlocked.
template <void (*kPause)(uint64_t tries)>
class ABSL_LOCKABLE BasicSpinLock {
 public:
  // A std::lock_guard that clang's thread-safety analysis understands.
  class ABSL_SCOPED_LOCKABLE Hold {
   public:
    explicit Hold(BasicSpinLock& lock) ABSL_EXCLUSIVE_LOCK_FUNCTION(lock) : lock_(lock) { lock.lock(); }
    Hold(const Hold&) = delete;
    ~Hold() ABSL_UNLOCK_FUNCTION() { lock_.unlock(); }

   private:
    BasicSpinLock& lock_;
  };

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    if (take()) return;
    for (uint64_t tries = 0; std::atomic_ref(held_).load(std::memory_order_relaxed) || !take(); ++tries) {
      kPause(tries);
    }
  }
  void unlock() ABSL_UNLOCK_FUNCTION() { std::atomic_ref(held_).store(false, std::memory_order_release); }

 private:
  bool take() { return !std::atomic_ref(held_).exchange(true, std::memory_order_acquire); }
  bool held_ = false;
};

}  // namespace tenure
