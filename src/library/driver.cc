#include "library/driver.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <climits>
#include <csignal>

#include "net/spinner.h"

namespace tenure::library {
namespace {

// How long the loop may go unturned after a blocking call, in the hope of another. It is less while an
// asynchronous call waits for news, as an accept does.
constexpr Duration kLull = 5ms;
constexpr Duration kLullWithCallbacks = 1ms;
// The thread that turned last has the loop's memory in its cache, so it gets this long to come back.
constexpr Duration kGrace = 2us;
// Each sleeper costs the turning thread a system call, which makes the others' spins run out too. So a spin
// must outlast the waking of many.
constexpr Duration kLongestSpin = 500us;
// While calls are posted several at a time, the background thread turns the loop for all of them. It stays
// for this long after the last such batch, and polls this long for the next call.
constexpr Duration kCrowdMemory = 1ms;
constexpr Duration kLinger = 20us;
// A callback that calls poll() is waiting for other callbacks, so they run inside it, up to this depth.
constexpr unsigned kPollNesting = 16;
constexpr unsigned kAnyNesting = UINT_MAX;
constexpr size_t kCallBytes = 256;
constexpr size_t kRoomKept = 4096;

// The driver whose loop this thread is about to turn, so that its asynchronous calls need wake nobody.
constinit thread_local const Driver* about_to_turn = nullptr;
constinit thread_local net::Spinner spinner;

}  // namespace

void Driver::start_background(std::shared_ptr<void> owner) {
  const MutexLock lock(mutex);
  // The program's signals are for its own threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  background_ = std::thread([this, owner = std::move(owner)] { run_background(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void Driver::stop() {
  std::thread background;
  {
    const MutexLock lock(mutex);
    stopped_ = true;
    background = std::move(background_);
    background_woken_.notify_one();
    loop.wake();
    run_callbacks(kAnyNesting);
  }
  if (background.get_id() == std::this_thread::get_id()) background.detach();
  if (background.joinable()) background.join();
}

bool Driver::perform(BlockingCall& call, Duration patience) {
  if (!turning() && mutex.try_lock()) {
    const MutexLock lock(mutex, std::adopt_lock);
    begin_posted();
    call.begin(0s);
    return wait(call, patience);
  }
  call.posted_at_ = loop.now();
  const bool posted = loop.replies_are_quick() && spinner.allowed(call.posted_at_) && post(call);
  if (posted && spin_until_done(call)) return true;
  const MutexLock lock(mutex);
  begin_posted();
  if (!posted) call.begin(loop.now() - call.posted_at_);
  return wait(call, patience);
}

// False if every place is taken.
bool Driver::post(BlockingCall& call) {
  for (std::atomic<BlockingCall*>& place : posted_) {
    BlockingCall* none = nullptr;
    if (place.load(std::memory_order_relaxed) != nullptr || !place.compare_exchange_strong(none, &call))
      continue;
    if (!any_posted_.load() && !any_posted_.exchange(true)) loop.wake();
    return true;
  }
  return false;
}

// Returns false once this thread had better turn the loop, or sleep.
bool Driver::spin_until_done(const BlockingCall& call) const {
  const Instant end = call.posted_at_ + kLongestSpin;
  Instant last_turned = call.posted_at_;
  for (spinner.reset(last_turned); !call.done();) {
    const Instant now = loop.now();
    if (turning()) last_turned = now;
    if (now >= end || now - last_turned > kGrace) return false;
    spinner.pause(now);
  }
  return true;
}

void Driver::begin_posted() {
  absl::InlinedVector<BlockingCall*, kMostPosted> calls;
  if (any_posted_.load()) {
    any_posted_ = false;
    for (std::atomic<BlockingCall*>& place : posted_) {
      BlockingCall* const call = place.load();
      if (call == nullptr) continue;
      place.store(nullptr, std::memory_order_relaxed);
      calls.push_back(call);
      // Its lines are in another core's cache, and fetching them one by one would take most of this thread's
      // time.
      for (size_t offset = 0; offset < kCallBytes; offset += 64) {
        __builtin_prefetch(reinterpret_cast<const char*>(call) + offset, 1);
      }
    }
  }
  // Only now, so that a claim which a thread dropped before its call is released before that call begins.
  dropped_.release();
  if (calls.empty()) return;
  const Instant now = loop.now();
  caller_expected_ = true;
  if (calls.size() > 1) crowded_until_ = now + kCrowdMemory;
  for (BlockingCall* call : calls) call->begin(now - call->posted_at_);
}

bool Driver::wait(BlockingCall& call, Duration patience) {
  const Instant until = patience == Duration::max() ? Instant::max() : loop.now() + patience;
  caller_expected_ = true;
  for (begin_posted(); !call.done() && (until == Instant::max() || loop.now() < until); begin_posted()) {
    if (may_turn()) {
      turn(until);
      continue;
    }
    loop.flush();
    std::condition_variable woken;
    call.sleeper_ = &woken;
    const auto place = sleepers_.insert(sleepers_.end(), &woken);
    mutex.wait(woken, until);
    sleepers_.erase(place);
    call.sleeper_ = nullptr;
  }
  run_callbacks();
  step_aside();
  return call.done();
}

void Driver::finish(BlockingCall& call) {
  loop.hurry();
  if (call.sleeper_ != nullptr) call.sleeper_->notify_one();
  call.flag_.set.store(true, std::memory_order_release);
  // Outside a turn's own callbacks, the caller may be the very thread that is asleep in the loop.
  if (!may_turn()) loop.wake();
}

void Driver::drop(worker::Holding* holding) {
  const DroppedClaims::Duty duty = dropped_.add(holding);
  if (duty == DroppedClaims::Duty::kNone) return;
  const MutexLock lock(mutex);
  dropped_.release();
  if (!background_.joinable()) return;
  send_drops_at_ = Instant();
  background_woken_.notify_one();
  if (turner_.load() == background_.get_id()) loop.wake();
}

void Driver::dispatch() {
  if (stopped_) {
    std::vector<UserCallback> due = std::exchange(callbacks_, {});
    mutex.unlock();
    for (UserCallback& callback : due) run_callback_unnested(std::move(callback));
    mutex.lock();
    return;
  }
  if (!background_.joinable() || about_to_turn == this) return;
  caller_expected_ = false;
  if (turning() && !callbacks_.empty()) loop.wake();
  step_aside();
}

void Driver::poll(Instant until) {
  begin_posted();
  if (may_turn()) {
    turn(until, kPollNesting);
  } else {
    run_callbacks(kPollNesting);
  }
  step_aside();
}

void Driver::poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until) {
  {
    const Driver* const outer = std::exchange(about_to_turn, this);
    const absl::Cleanup restore = [outer] { about_to_turn = outer; };
    begin();
  }
  const MutexLock lock(mutex);
  caller_expected_ = true;
  for (begin_posted(); !done && !stopped_ && loop.now() < until; begin_posted()) {
    if (may_turn()) {
      turn(until);
      continue;
    }
    loop.flush();
    loop.wake();
    mutex.unlock();
    while (turning() && !done && loop.now() < until) relax_cpu();
    mutex.lock();
  }
  done ? step_aside() : dispatch();
}

void Driver::turn(Instant until, unsigned nesting) {
  if (!turning()) turner_ = std::this_thread::get_id();
  ++turns_;
  loop.turn(may_run_callbacks(nesting) ? Instant() : until, &mutex);
  run_callbacks(nesting);
}

void Driver::run_callbacks(unsigned nesting) {
  if (!may_run_callbacks(nesting)) return;
  std::vector<UserCallback> due = std::exchange(callbacks_, std::exchange(spare_, {}));
  callbacks_expected_ -= due.size();
  step_aside();  // they may take long
  mutex.unlock();
  for (UserCallback& callback : due) run_callback(std::move(callback));
  due.clear();
  mutex.lock();
  if (due.capacity() <= kRoomKept) spare_ = std::move(due);
}

// Sends what is queued. Unless another thread is turning the loop, leaves it to whoever needs it turned.
// Callers that are spinning notice by themselves.
void Driver::step_aside() {
  loop.flush();
  if (!may_turn()) return;
  if (turning()) turner_ = std::thread::id();
  if (!sleepers_.empty()) {
    sleepers_.front()->notify_one();
  }
  if (crowded() || (sleepers_.empty() && callbacks_expected_ > 0 && background_should_turn())) {
    background_woken_.notify_one();
  }
}

bool Driver::background_should_turn() const {
  return crowded() || !caller_expected_ || !callbacks_.empty() ||
         (callbacks_expected_ > 0 && loop.awaits_replies());
}

bool Driver::crowded() const { return crowded_until_ != Instant() && loop.now() < crowded_until_; }

// The callers that have just had their answers are about to call again.
void Driver::await_posted() {
  turner_ = std::this_thread::get_id();
  mutex.unlock();
  const Instant end = loop.now() + kLinger;
  while (!any_posted_.load(std::memory_order_relaxed) && loop.now() < end) relax_cpu();
  mutex.lock();
}

void Driver::run_background() {
  const MutexLock lock(mutex);
  while (!stopped_) {
    if (send_drops_at_ != Instant::max() && loop.now() >= send_drops_at_) {
      send_drops_at_ = dropped_.send() ? loop.now() + worker::ReleaseQueue::kLongestHold : Instant::max();
    }
    if (may_turn() && background_should_turn()) {
      if (crowded() && !loop.awaits_replies()) await_posted();
      begin_posted();
      turn(send_drops_at_);
      continue;
    }
    run_callbacks();
    step_aside();
    if (stopped_ || !callbacks_.empty()) continue;
    const uint64_t turns_before = turns_;
    const Instant lull_ends = loop.now() + (callbacks_expected_ > 0 ? kLullWithCallbacks : kLull);
    mutex.wait(background_woken_, std::min(lull_ends, send_drops_at_));
    if (turns_ == turns_before) caller_expected_ = false;
  }
  step_aside();
}

}  // namespace tenure::library
