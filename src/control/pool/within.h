// A deadline for any task.
#pragma once

#include "core/runtime/task.h"

namespace tenure::control {

namespace detail {

template <typename T>
Task<> announce_end(Task<T>& task, std::function<void(bool)> ended, std::optional<T>& result,
                    std::exception_ptr& error) {
  try {
    result = co_await task;
  } catch (...) {
    error = std::current_exception();
  }
  ended(true);
}

}  // namespace detail

// The task's result, or nothing if `limit` passes first, which cancels it.
template <typename T>
Task<std::optional<T>> within(Runtime& runtime, Duration limit, Task<T> task) {
  std::optional<T> result;
  std::exception_ptr error;
  Task<T> running = std::move(task);  // a parameter would live on until the caller destroys this task
  Future<bool> ended = sleep(runtime, limit);
  const Task<> watcher = detail::announce_end(running, ended.setter(), result, error);
  co_await ended;
  if (error) std::rethrow_exception(error);
  co_return result;
}

// For within(), if the task should outlast the limit.
template <typename T>
Task<T> end_of(Task<T>& task) {
  T result = co_await task;
  co_return result;
}

}  // namespace tenure::control
