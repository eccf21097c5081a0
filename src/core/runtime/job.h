// Coroutines that nobody awaits and that clean up after themselves: one for each call in progress.
#pragma once

#include <coroutine>
#include <exception>
#include <list>

#include "core/base/recycler.h"

namespace tenure {

// Destroying the set cancels the jobs that are still in it.
class Jobs {
 public:
  Jobs() = default;
  Jobs(const Jobs&) = delete;
  Jobs& operator=(const Jobs&) = delete;
  ~Jobs() {
    while (!running_.empty()) running_.front().destroy();
  }

  size_t size() const { return running_.size(); }

 private:
  friend struct Job;
  using List = std::list<std::coroutine_handle<>, Recycling<std::coroutine_handle<>>>;
  List running_;
};

// A function that returns Job takes, as its first argument or its object, something with a `Jobs& jobs()`.
struct Job {
  class promise_type : public Recycled {  // NOLINT(readability-identifier-naming)
   public:
    template <typename Host, typename... Rest>
    explicit promise_type(Host& host, Rest&...)
        : running_(host.jobs().running_),
          place_(running_.insert(running_.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
    ~promise_type() { running_.erase(place_); }

    Job get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

   private:
    Jobs::List& running_;
    Jobs::List::iterator place_;
  };
};

}  // namespace tenure
