// Coroutines for protocols of many steps, on a Runtime.
//
// Both Task and Future start at once, so several can be under way before the first is awaited.
// Destroying either cancels it, which is how a daemon abandons whatever it was doing.
//
// g++ 12 destroys some temporaries in a co_await expression twice, and misreads co_await in a condition.
// Build arguments in named variables, and await in a statement of its own: `const Reply r = co_await f(x);`.
#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

#include "core/runtime/runtime.h"

namespace tenure {

namespace detail {

template <typename T>
struct Outcome {
  void return_value(T result) { value = std::move(result); }
  T take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct Outcome<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::Outcome<T>, Recycled {  // NOLINT(readability-identifier-naming)
    struct ResumeWaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().waiter;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    ResumeWaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() {
      if (background) std::terminate();  // nobody would ever see it, and the daemon would limp on
      error = std::current_exception();
    }

    std::coroutine_handle<> waiter = std::noop_coroutine();
    std::exception_ptr error;
    bool background = false;
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  // REQUIRES, as does destruction: the call does not come from inside the task itself.
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // For a task that is kept but never awaited: an exception from it ends the process.
  Task in_background() && {
    handle_.promise().background = true;
    if (handle_.promise().error) std::rethrow_exception(handle_.promise().error);
    return std::move(*this);
  }

  bool running() const { return handle_ && !handle_.done(); }
  // REQUIRES: it has ended. Rethrows what it threw.
  T result() {
    if (handle_.promise().error) std::rethrow_exception(handle_.promise().error);
    return handle_.promise().take();
  }

  // A task that outlives its waiter must not resume it.
  struct Awaiter {
    Task& task;
    ~Awaiter() {
      if (task.handle_) task.handle_.promise().waiter = std::noop_coroutine();
    }
    bool await_ready() const { return !task.running(); }
    void await_suspend(std::coroutine_handle<> waiter) { task.handle_.promise().waiter = waiter; }
    T await_resume() { return task.result(); }
  };
  Awaiter operator co_await() { return {*this}; }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  std::coroutine_handle<promise_type> handle_;
};

// A value that a callback will supply. Its waiter resumes from a timer, never from inside that callback.
template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  // A function that supplies the value. Only its first call counts, and it may outlive the future.
  auto setter() const {
    return [weak = std::weak_ptr(state_)](T value) {
      const auto state = weak.lock();
      if (!state || state->value) return;
      state->value = std::move(value);
      if (state->waiter) state->timer = state->runtime.after(0s, state->waiter);
    };
  }

  // Supplies `value` after `delay`, unless another comes first.
  Future or_after(Duration delay, T value) && {
    state_->timer = state_->runtime.after(delay, [set = setter(), value] { set(value); });
    return std::move(*this);
  }

  struct State {
    explicit State(Runtime& on) : runtime(on) {}
    Runtime& runtime;
    std::optional<T> value;
    std::coroutine_handle<> waiter;
    Runtime::Timer timer;
  };
  struct Awaiter {
    State& state;
    ~Awaiter() {
      if (state.waiter && state.value) state.timer = {};
      state.waiter = nullptr;
    }
    bool await_ready() const { return state.value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { state.waiter = waiter; }
    T await_resume() { return std::move(*state.value); }  // NOLINT(bugprone-unchecked-optional-access)
  };
  Awaiter operator co_await() { return {*state_}; }

 private:
  std::shared_ptr<State> state_;
};

inline Future<bool> sleep(Runtime& runtime, Duration delay) {
  return Future<bool>(runtime).or_after(delay, false);
}

// Wakes one loop early. A notice that comes while it is busy is kept for its next wait.
class Signal {
 public:
  explicit Signal(Runtime& runtime) : runtime_(runtime) {}

  void notify() {
    noticed_ = true;
    if (wake_) wake_(true);
  }

  void clear() { noticed_ = false; }

  // True if notified, false after `limit`.
  Task<bool> wait(Duration limit) {
    if (!noticed_) {
      Future<bool> woken = sleep(runtime_, limit);
      wake_ = woken.setter();
      co_await woken;
    }
    co_return std::exchange(noticed_, false);
  }

 private:
  Runtime& runtime_;
  bool noticed_ = false;
  std::function<void(bool)> wake_;
};

}  // namespace tenure
