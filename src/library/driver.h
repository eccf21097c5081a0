// Shares one event loop among a program's threads, so that a blocking call costs no hand-over between
// threads.
//
// Whichever thread is waiting turns the loop, and the rest wait for it. A background thread turns it when
// nobody else does, and stays out of the way while blocking calls keep coming.
#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "library/callbacks.h"
#include "net/loop.h"

namespace tenure::library {

class Driver {
 public:
  using Lock = std::unique_lock<std::mutex>;
  using Callback = UserCallback;

  // A thread inside a blocking call.
  struct Waiter {
    bool done = false;
    std::condition_variable woken;
  };

  Lock lock() { return Lock(mutex_); }
  Lock try_lock() { return {mutex_, std::try_to_lock}; }

  // `owner` is kept alive until the thread has ended.
  void start_background(std::shared_ptr<void> owner);
  // Runs the callbacks that are left, and ends the thread.
  void stop(Lock lock);

  // All that follows REQUIRES the lock.
  net::Loop& loop() { return loop_; }

  // Returns whether the waiter is done, as opposed to `until` having come.
  bool wait(Lock& lock, Waiter& waiter, Instant until);
  void finish(Waiter& waiter);

  // An asynchronous call has begun, and later its callback is due, to run with no lock held.
  void expect_callback() { ++callbacks_expected_; }
  void post_callback(Callback callback) {
    callbacks_.push_back(std::move(callback));
    loop_.hurry();
  }
  // After a call that nobody will wait for: sees to it that its requests leave, and that its answer is
  // noticed.
  void dispatch(Lock& lock);

  void poll(Lock& lock, Instant until);

 private:
  void turn(Lock& lock, Instant until, unsigned nesting = 0);
  // `nesting`: how many callbacks the thread may already be inside.
  bool may_run_callbacks(unsigned nesting) const {
    return !callbacks_.empty() && callback_depth() <= nesting;
  }
  void run_callbacks(Lock& lock, unsigned nesting = 0);
  void hand_over();
  void run_background();

  std::mutex mutex_;
  net::Loop loop_;
  std::thread::id turner_;  // none between turns
  std::list<Waiter*> followers_;
  std::vector<Callback> callbacks_;
  std::vector<Callback> spare_;  // only its room
  size_t callbacks_expected_ = 0;

  std::thread background_;
  std::condition_variable background_woken_;
  uint64_t waits_ = 0;
  bool stopped_ = false;
};

}  // namespace tenure::library
