// A thread that does a loop's waiting for a disk, one job at a time.
#pragma once

#include <deque>
#include <thread>

#include "core/net/loop.h"

namespace tenure::net {

class SideThread {
 public:
  explicit SideThread(Loop& loop);

  // `work` must not throw. It runs even if the task is cancelled, so what it uses must outlive this object.
  template <typename Work>
  Task<std::invoke_result_t<Work>> run(Work work) {
    const auto result = std::make_shared<std::invoke_result_t<Work>>();
    Future<bool> done = enqueue([result, work = std::move(work)] { *result = work(); });
    co_await done;
    co_return std::move(*result);
  }

  // How long the job that it is doing has taken so far.
  Duration busy_for() const { return awaited_.empty() ? 0s : loop_.now() - began_; }

 private:
  Future<bool> enqueue(std::function<void()> job);
  void collect();
  void work(const std::stop_token& stop);

  Loop& loop_;
  const Fd bell_ = make_eventfd();
  const std::unique_ptr<Loop::Watch> watch_;
  std::deque<std::function<void(bool)>> awaited_;
  Instant began_;

  std::mutex mutex_;
  std::condition_variable_any queued_;
  std::deque<std::function<void()>> jobs_;  // these two are under the mutex
  size_t finished_ = 0;
  std::jthread thread_;
};

}  // namespace tenure::net
