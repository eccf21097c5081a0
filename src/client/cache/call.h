// One call of a Cache, on its caller's thread. Neither the program's callbacks nor pthread_cancel can unwind
// it midway, when its accesses may be under way, and a set has yet to erase the earlier value.
#pragma once

#include <exception>
#include <utility>

#include "client/library/cancellation.h"
#include "tenure/cache.h"

namespace tenure::cache {

class Call {
 public:
  // Runs `work` to its end, and then throws what the first callback threw.
  template <typename Work>
  static void run(const CacheOptions& options, Work work) {
    Call call(options);
    try {
      work();
    } catch (const Forked&) {
      if (!call.thrown_)
        Error(Failure::kUnavailable, "this call belongs to the parent process, from before a fork").raise();
    }
    if (call.thrown_) std::rethrow_exception(call.thrown_);
  }

  // Asks this thread's call's `interrupted`, until that has once said true or thrown.
  static bool is_interrupted();
  // Runs the program's code. What that throws ends this thread's call, or is dropped if it is in none.
  static void call_back(const std::function<void()>& callback);

 private:
  // Takes a child that a callback has forked out of the call, past every handler. The call is the parent's to
  // finish.
  struct Forked {};

  explicit Call(const CacheOptions& options) : options_(options), outer_(std::exchange(innermost_, this)) {}
  ~Call() { innermost_ = outer_; }

  static inline thread_local Call* innermost_ = nullptr;

  const library::CancellationHeldOff held_off_;
  const CacheOptions& options_;
  Call* const outer_;
  bool interrupted_ = false;
  std::exception_ptr thrown_;
};

}  // namespace tenure::cache
