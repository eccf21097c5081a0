// A mutex that clang's thread-safety analysis understands, for sections that last microseconds.
#pragma once

#include <absl/base/thread_annotations.h>

#include <condition_variable>
#include <mutex>

#include "core/base/system.h"

namespace tenure {

class ABSL_LOCKABLE Mutex {
 public:
  // It spins first, because sleeping and being woken takes far longer than the holder will.
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    for (unsigned pauses = 1; pauses <= kMostPauses; pauses *= 2) {
      if (mutex_.try_lock()) return;
      for (unsigned count = 0; count < pauses; ++count) relax_cpu();
    }
    mutex_.lock();
  }
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

  // Tells the analysis what it cannot see, such as that a lambda runs under the lock. It checks nothing.
  void assume_held() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}

  // Lets go of the lock until `signal` is notified or `until` has come. It may also return for no reason.
  void wait(std::condition_variable& signal, Instant until = Instant::max())
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(this) {
    std::unique_lock lock(mutex_, std::adopt_lock);
    until == Instant::max() ? signal.wait(lock) : static_cast<void>(signal.wait_until(lock, until));
    lock.release();
  }

 private:
  static constexpr unsigned kMostPauses = 128;
  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex.lock(); }
  MutexLock(Mutex& mutex, std::adopt_lock_t /*held*/) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) : mutex_(mutex) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace tenure
