// Work whose size a user chooses, kept off a loop that must not be late.
#pragma once

#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "core/net/loop.h"

namespace tenure::net {

// Runs `work` on a thread of its own, and destroys it there. If the task is cancelled the thread runs on, so
// `work` must own all that it uses.
template <typename Work>
Task<std::invoke_result_t<Work>> off_loop(Loop& loop, Work work) {
  const auto bell = std::make_shared<Fd>(make_eventfd());
  std::packaged_task<std::invoke_result_t<Work>()> task(
      [work = std::move(work)]() mutable { return Work(std::move(work))(); });
  auto result = task.get_future();
  std::thread([bell, task = std::move(task)]() mutable {
    task();
    eventfd_write(bell->get(), 1);
  }).detach();
  Future<bool> rung(loop);
  const auto watch = loop.watch(bell->get(), [set = rung.setter()] { set(true); });
  co_await rung;
  co_return result.get();
}

}  // namespace tenure::net
