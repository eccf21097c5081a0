#include "library/driver.h"

#include <climits>
#include <csignal>

namespace tenure::library {
namespace {

// How long the loop may go unturned after a blocking call, in the hope of another.
constexpr Duration kLull = 5ms;
// A callback that calls poll() is waiting for other callbacks, so they run inside it, up to this depth.
constexpr unsigned kPollNesting = 16;
constexpr unsigned kAnyNesting = UINT_MAX;
const std::thread::id kNobody;

}  // namespace

void Driver::start_background(std::shared_ptr<void> owner) {
  // The program's signals are for its own threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  background_ = std::thread([this, owner = std::move(owner)] { run_background(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void Driver::stop(Lock lock) {
  stopped_ = true;
  std::thread background = std::move(background_);
  background_woken_.notify_one();
  loop_.wake();
  run_callbacks(lock, kAnyNesting);
  lock.unlock();
  if (background.get_id() == std::this_thread::get_id()) background.detach();
  if (background.joinable()) background.join();
}

bool Driver::wait(Lock& lock, Waiter& waiter, Instant until) {
  while (!waiter.done && loop_.now() < until) {
    ++waits_;
    if (turner_ == kNobody) {
      turn(lock, until);
      continue;
    }
    loop_.flush();
    const auto place = followers_.insert(followers_.end(), &waiter);
    waiter.woken.wait_until(lock, std::min(until, loop_.now() + 1h));
    followers_.erase(place);
  }
  run_callbacks(lock);
  hand_over();
  return waiter.done;
}

void Driver::finish(Waiter& waiter) {
  waiter.done = true;
  loop_.hurry();
  waiter.woken.notify_one();
  // Outside a turn's own callbacks, the waiter may be the very thread that is asleep in the loop.
  if (turner_ != kNobody && turner_ != std::this_thread::get_id()) loop_.wake();
}

void Driver::dispatch(Lock& lock) {
  if (stopped_) {
    auto due = std::exchange(callbacks_, {});
    lock.unlock();
    for (auto& callback : due) run_callback_unnested(std::move(callback));
    return;
  }
  if (!background_.joinable()) return;
  loop_.flush();
  if (turner_ != kNobody && !callbacks_.empty()) loop_.wake();
  hand_over();
}

void Driver::poll(Lock& lock, Instant until) {
  if (turner_ == kNobody) {
    turn(lock, until, kPollNesting);
  } else {
    loop_.flush();
    run_callbacks(lock, kPollNesting);
  }
  hand_over();
}

void Driver::turn(Lock& lock, Instant until, unsigned nesting) {
  turner_ = std::this_thread::get_id();
  loop_.turn(may_run_callbacks(nesting) ? Instant() : until, &lock);
  turner_ = kNobody;
  run_callbacks(lock, nesting);
}

void Driver::run_callbacks(Lock& lock, unsigned nesting) {
  if (!may_run_callbacks(nesting)) return;
  auto due = std::exchange(callbacks_, std::exchange(spare_, {}));
  callbacks_expected_ -= due.size();
  hand_over();  // they may take long
  lock.unlock();
  for (auto& callback : due) run_callback(std::move(callback));
  due.clear();
  lock.lock();
  spare_ = std::move(due);
}

void Driver::hand_over() {
  if (turner_ != kNobody) return;
  if (!followers_.empty()) {
    followers_.front()->woken.notify_one();
  } else if (callbacks_expected_ > 0) {
    background_woken_.notify_one();
  }
}

void Driver::run_background() {
  Lock lock(mutex_);
  for (uint64_t waits_seen = 0; !stopped_;) {
    const bool callers_active = std::exchange(waits_seen, waits_) != waits_ || !followers_.empty();
    if (turner_ == kNobody && (callbacks_expected_ > 0 || !callers_active)) {
      turn(lock, Instant::max());
    } else if (!callbacks_.empty()) {
      run_callbacks(lock);
    } else {
      if (!followers_.empty()) hand_over();
      background_woken_.wait_for(lock, kLull);
    }
  }
}

}  // namespace tenure::library
