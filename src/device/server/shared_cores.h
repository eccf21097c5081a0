// Keeps a set of threads to a number of cores that changes. Those that find none free take turns.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "core/base/mutex.h"

namespace tenure::server {

class SharedCores {
 public:
  // One thread's place.
  class Seat {
   public:
    explicit Seat(SharedCores* cores) : cores_(cores) {}  // null: it always has a core
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() { leave(); }

    // Returns when the thread may run. Call it often, with no lock held.
    void take();
    void leave();
    bool is_wanted() const { return cores_ != nullptr && cores_->wanted_; }

   private:
    friend class SharedCores;
    SharedCores* const cores_;
    std::condition_variable granted_;
    bool held_ = false;
    Instant turn_ends_;
  };

  // `free` is called from any of the threads. One of them may run whatever it says.
  explicit SharedCores(std::function<unsigned()> free) : free_(std::move(free)) {}

 private:
  void grant() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::function<unsigned()> free_;
  std::atomic<bool> wanted_ = false;
  Mutex mutex_;
  std::deque<Seat*> line_ ABSL_GUARDED_BY(mutex_);
  unsigned held_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenure::server
