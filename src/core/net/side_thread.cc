#include "core/net/side_thread.h"

#include <sys/eventfd.h>

namespace tenure::net {

SideThread::SideThread(Loop& loop)
    : loop_(loop),
      watch_(loop.watch(bell_.get(), [this] { collect(); })),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

Future<bool> SideThread::enqueue(std::function<void()> job) {
  Future<bool> done(loop_);
  if (awaited_.empty()) began_ = loop_.now();
  awaited_.emplace_back(done.setter());
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  queued_.notify_one();
  return done;
}

void SideThread::collect() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  began_ = loop_.now();
  const std::lock_guard lock(mutex_);
  for (; finished_ > 0; --finished_) {
    awaited_.front()(true);
    awaited_.pop_front();
  }
}

void SideThread::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (queued_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
    ++finished_;
    eventfd_write(bell_.get(), 1);
  }
}

}  // namespace tenure::net
