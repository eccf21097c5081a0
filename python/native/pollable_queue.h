// How the library's callbacks reach Python without the GIL: a queue, and a descriptor to poll.
#pragma once

#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <optional>

#include "core/base/mutex.h"
#include "core/base/system.h"

namespace tenure::python {

template <typename T>
class PollableQueue {
 public:
  // Readable exactly while there is something to take.
  int fileno() const { return bell_.get(); }

  // With `limit` items waiting already, the oldest is dropped.
  void post(T item, size_t limit = SIZE_MAX) {
    const MutexLock lock(mutex_);
    if (items_.empty()) eventfd_write(bell_.get(), 1);
    if (items_.size() == limit) items_.pop_front();
    items_.push_back(std::move(item));
    arrived_.notify_all();
  }

  std::optional<T> take() {
    const MutexLock lock(mutex_);
    if (items_.empty()) return std::nullopt;
    std::optional<T> item = std::move(items_.front());
    items_.pop_front();
    if (eventfd_t rings = 0; items_.empty()) eventfd_read(bell_.get(), &rings);
    return item;
  }

  size_t size() {
    const MutexLock lock(mutex_);
    return items_.size();
  }

  // Returns once `count` items are waiting, or at `until`.
  void wait_for(size_t count, std::chrono::steady_clock::time_point until) {
    const MutexLock lock(mutex_);
    while (items_.size() < count && std::chrono::steady_clock::now() < until) mutex_.wait(arrived_, until);
  }

 private:
  const Fd bell_{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  Mutex mutex_;
  std::condition_variable arrived_;
  std::deque<T> items_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::python
