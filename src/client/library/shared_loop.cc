#include "client/library/shared_loop.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <climits>
#include <csignal>
#include <future>

#include "client/worker/front/headroom.h"
#include "core/base/prefetch.h"
#include "core/net/spinner.h"

namespace tenure::library {
namespace {

// How long the loop may go unturned after many blocking calls, in the hope of another. It is less while an
// asynchronous call waits for news, as an accept does.
constexpr Duration kLull = 5ms;
constexpr Duration kLullWithCallbacks = 1ms;
// To stop and resume the background thread's watch costs a call two system calls. So after this many turns it
// begins a lull, and goes on with those while each has as many.
constexpr uint64_t kManyTurns = 64;
// The thread that turned last has the loop's memory in its cache, so it gets this long to come back.
constexpr Duration kGrace = 2us;
// Waking each sleeping caller costs the turning thread a system call, and meanwhile the others' spins run out
// too. So a spin must last longer than it takes to wake many.
constexpr Duration kLongestSpin = 500us;
// While calls are posted several at a time, the background thread turns the loop for all of them. It stays
// for this long after the last such batch, and polls this long for the next call.
constexpr size_t kCrowd = 3;
constexpr Duration kCrowdMemory = 2ms;
constexpr Duration kLinger = 20us;
// A callback that calls poll() is waiting for other callbacks, so they run inside it, up to this depth.
constexpr unsigned kPollNesting = 17;
constexpr unsigned kAnyNesting = UINT_MAX;
constexpr unsigned kPausesPerLook = 32;
constexpr size_t kCallBytes = 256;
// Once an asynchronous call has waited this long for the lock, it and those that follow closely go first.
constexpr Duration kLongWait = 30us;
constexpr Duration kBurstGap = 50us;
constexpr Duration kLongestBurst = 5ms;

// The loop that this thread is about to turn, so that its asynchronous calls need wake nobody.
constinit thread_local const SharedLoop* about_to_turn = nullptr;
constinit thread_local net::Spinner spinner;

}  // namespace

void SharedLoop::start_background(std::shared_ptr<void> owner) {
  const MutexLock lock(mutex);
  loop.allow_threads();
  lookout_.emplace(loop);
  // The program's signals are for its own threads.
  const SignalsHeldOff held_off(SIGBUS);
  std::promise<void> prepared;  // it must have its thread-local memory before the program can use up the rest
  const std::future<void> ready = prepared.get_future();
  background_ = std::thread([this, owner = std::move(owner), prepared = std::move(prepared)]() mutable {
    const worker::OnShortage rule(worker::OnShortage::kRetry);
    prepared.set_value();
    run_background();
  });
  ready.wait();
}

void SharedLoop::stop() {
  std::thread background;
  {
    const MutexLock lock(mutex);
    stopped_ = true;
    background = std::move(background_);
    wake();
    run_callbacks(kAnyNesting);
    await_running_callbacks();
  }
  if (background.joinable()) callback_depth() > 0 ? background.detach() : background.join();
}

bool SharedLoop::perform(BlockingCall& call, Instant until) {
  if (!turning() && mutex.try_lock()) {
    {
      const MutexLock lock(mutex, std::adopt_lock);
      begin_posted();
      call.begin(0s);
      if (lead(call, until)) return call.done();
    }
    return follow(call, until) || wait(call, until);
  }
  call.posted_at_ = loop.now();
  if (post(call)) return follow(call, until) || wait(call, until);
  {
    const MutexLock lock(mutex);
    begin_posted();
    call.begin(loop.now() - call.posted_at_);
  }
  return wait(call, until);
}

bool SharedLoop::wait(Call& call, Instant until) {
  do {
    const MutexLock lock(mutex);
    taking_over_ = false;
    if (lead(call, until)) break;
  } while (!follow(call, until));
  return call.done();
}

// Turns the loop until the call is done or `until` has come. False if another thread is turning it instead.
bool SharedLoop::lead(Call& call, Instant until) {
  caller_expected_ = true;
  begin_posted();
  std::erase(followers_, &call.flag_);
  const auto levels = [this]()
                          ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) { return background_.joinable() ? 0U : 1U; };
  for (; !call.done() && (until == Instant::max() || loop.now() < until); begin_posted()) {
    if (!may_turn()) {
      followers_.push_back(&call.flag_);
      loop.flush();
      return false;
    }
    ++leaders_;
    turn(until, levels());
    --leaders_;
  }
  run_callbacks(levels());
  step_aside();
  return true;
}

// Waits while another thread turns the loop. True if the call is done; otherwise this thread must take the
// lock.
bool SharedLoop::follow(Call& call, Instant until) {
  Instant now = loop.now();
  const Instant spin_until = loop.replies_are_quick() && spinner.allowed(now) ? now + kLongestSpin : now;
  spinner.reset(now);
  for (Instant last_turned = now; now < spin_until; now = loop.now()) {
    // Reading the clock all the time would slow the thread that shares this core.
    for (unsigned pauses = 0; pauses < kPausesPerLook && !call.done(); ++pauses) relax_cpu();
    if (call.done()) return true;
    if (turning()) last_turned = now;
    if (now - last_turned > kGrace && wins_vacant_loop()) return false;
    spinner.pause(now);
  }
  // Those who finish a call or step aside look at this count afterwards, so no wake-up is lost.
  ++sleepers_;
  const absl::Cleanup awake = [this] { --sleepers_; };
  for (; !call.done(); call.flag_.sleep(until)) {
    call.flag_.clear_nudge();
    if (wins_vacant_loop() || loop.now() >= until) return false;
  }
  return true;
}

// Only one follower goes for the lock. The others would queue for it long after their calls were done.
bool SharedLoop::wins_vacant_loop() { return !turning() && !taking_over_ && !taking_over_.exchange(true); }

// False if every place is taken.
bool SharedLoop::post(BlockingCall& call) {
  for (std::atomic<BlockingCall*>& place : posted_) {
    BlockingCall* none = nullptr;
    if (place.load(std::memory_order_relaxed) != nullptr || !place.compare_exchange_strong(none, &call))
      continue;
    if (!any_posted_.load() && !any_posted_.exchange(true)) loop.wake();
    return true;
  }
  return false;
}

void SharedLoop::begin_posted() {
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
        prefetch_to_write(reinterpret_cast<const char*>(call) + offset);
      }
    }
  }
  core_.attend_if_woken();
  if (calls.empty()) return;
  const Instant now = loop.now();
  caller_expected_ = true;
  if (calls.size() + followers_.size() >= kCrowd) crowded_until_ = now + kCrowdMemory;
  for (BlockingCall* call : calls) {
    followers_.push_back(&call->flag_);
    call->begin(now - call->posted_at_);
  }
}

void SharedLoop::finish(Call& call) {
  loop.hurry();
  finished_.push_back(&call.flag_);
  // Setting a flag that another core polls is slow, and several that are set together take no longer than
  // one.
  if (in_turn_ && may_turn()) return;
  mark_finished_done();
  if (!may_turn()) loop.wake();  // its caller may be the very thread that is asleep in the loop
}

void SharedLoop::mark_finished_done() {
  if (finished_.empty()) return;
  for (CallerFlag* flag : finished_) {
    // Only now: until it is done, its caller may join the followers again.
    std::erase(followers_, flag);
    flag->set_done();
  }
  // This read-modify-write changes nothing. Unlike a plain load, it cannot be ordered before those stores.
  if (sleepers_.fetch_add(0) > 0) std::ranges::for_each(finished_, CallerFlag::wake);
  finished_.clear();
}

Duration SharedLoop::lock_to_start() {
  Duration waited{};
  if (!mutex.try_lock()) {
    const Instant since = loop.now();
    starter_waits_since_ = since;
    mutex.lock();
    starter_waits_since_ = Instant::max();
    waited = loop.now() - since;
  }
  starts_.store(starts_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  return waited;
}

void SharedLoop::dispatch() {
  if (!background_.joinable() || about_to_turn == this) return;
  caller_expected_ = false;
  if (turning() && !callbacks_.empty()) loop.wake();
  step_aside();
}

void SharedLoop::run_late_callbacks(std::shared_ptr<void> owner) {
  if (!stopped_ || runner_ != std::thread::id()) return;  // a runner goes on until none is left
  mutex.unlock();
  run_callback_unnested([this, owner = std::move(owner)] {
    const MutexLock lock(mutex);
    run_callbacks(kAnyNesting);
  });
  mutex.lock();
}

void SharedLoop::await_running_callbacks() {
  if (runner_ == std::thread::id() || callback_depth() > 0) return;
  for (const uint64_t before = runs_ended_; runs_ended_ == before;) mutex.wait(run_ended_);
}

void SharedLoop::poll(Instant until) {
  begin_posted();
  if (may_turn()) {
    turn(until, kPollNesting);
  } else {
    run_callbacks(kPollNesting);
  }
  step_aside();
}

void SharedLoop::poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until) {
  try {
    const SharedLoop* const outer = std::exchange(about_to_turn, this);
    const absl::Cleanup restore = [outer] { about_to_turn = outer; };
    begin();
  } catch (...) {
    const MutexLock lock(mutex);
    dispatch();  // the calls that it did begin
    throw;
  }
  const MutexLock lock(mutex);
  caller_expected_ = true;
  ++polling_for_;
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
  --polling_for_;
  if (!done) dispatch();
  step_aside();
}

void SharedLoop::turn(Instant until, unsigned levels) noexcept {
  if (!turning()) turner_ = std::this_thread::get_id();
  ++turns_;
  if (rest_ == Rest::kWatching) lookout_->loop_entry.want(0);
  in_turn_ = true;
  loop.set_attended(leaders_ + followers_.size() + callbacks_expected_ > 0);
  loop.turn(may_run_callbacks(levels) ? Instant() : until, &mutex);
  in_turn_ = false;
  mark_finished_done();
  make_way();
  run_callbacks(levels);
}

void SharedLoop::run_callbacks(unsigned levels) {
  if (may_run_callbacks(levels)) {
    const std::thread::id outer = std::exchange(runner_, std::this_thread::get_id());
    do {
      std::vector<UserCallback> due = std::exchange(callbacks_, std::exchange(spare_, {}));
      callbacks_expected_ -= due.size();
      step_aside();  // they may take long
      mutex.unlock();
      for (UserCallback& callback : due) run_callback(std::move(callback));
      due.clear();
      mutex.lock();
      spare_ = std::move(due);
    } while (stopped_ && !callbacks_.empty());
    runner_ = outer;
    if (runner_ == std::thread::id()) {
      ++runs_ended_;
      run_ended_.notify_all();
    }
    // One of them may have set a poll_for's `done`, or the thread in the loop may have had to leave others.
    if ((polling_for_ > 0 || !callbacks_.empty()) && !may_turn()) loop.wake();
  }
  if (!callbacks_.empty() && runner_ == std::thread::id()) wake_background();
}

// Sends what is queued. Unless another thread is turning the loop, leaves it to whoever needs it turned.
// Callers that are spinning notice by themselves.
void SharedLoop::step_aside() {
  if (!may_turn()) return loop.flush();
  if (turning()) turner_ = std::thread::id();
  if (any_posted_) begin_posted();
  loop.flush();
  if (!followers_.empty() && sleepers_ > 0) {
    followers_.front()->nudge();
    CallerFlag::wake(followers_.front());
  }
  if (rest_ == Rest::kWatching) {
    const bool needed = crowded() || !callbacks_.empty() || turns_ >= turns_before_rest_ + kManyTurns;
    needed || loop.doze() < rest_ends_ ? wake_background() : lookout_->loop_entry.want(EPOLLIN);
  } else if (crowded() || (followers_.empty() && callbacks_expected_ > 0 && background_should_turn())) {
    wake_background();
  }
}

bool SharedLoop::background_should_turn() const {
  return crowded() || !caller_expected_ || !callbacks_.empty() ||
         (callbacks_expected_ > 0 && loop.awaits_replies());
}

bool SharedLoop::crowded() const { return crowded_until_ != Instant() && loop.now() < crowded_until_; }

// The callers that have just had their answers are about to call again.
void SharedLoop::await_posted() {
  turner_ = std::this_thread::get_id();
  mutex.unlock();
  const Instant end = loop.now() + kLinger;
  while (!any_posted_.load(std::memory_order_relaxed) && loop.now() < end) relax_cpu();
  mutex.lock();
}

// An event loop makes its calls in bursts. If each waited for a turn that moves megabytes, the loop would be
// held for most of their transfer.
void SharedLoop::make_way() {
  const Instant since = starter_waits_since_.load(std::memory_order_relaxed);
  if (since == Instant::max() || loop.now() < since + kLongWait) return;
  mutex.unlock();
  // No longer than it has waited, or a steady stream of calls would keep the loop from its replies.
  const Instant end = loop.now() + std::min(loop.now() - since, kLongestBurst);
  uint64_t seen = 0;
  do {
    seen = starts_;
    // It yields, because the kernel may have woken the starter on this very core.
    for (const Instant next = loop.now() + kBurstGap; loop.now() < next;) std::this_thread::yield();
  } while ((starts_ != seen || starter_waits_since_.load() != Instant::max()) && loop.now() < end);
  mutex.lock();
}

// Another blocking call is expected only if there were many meanwhile.
void SharedLoop::rest(Rest how, Instant until) {
  lookout_->loop_entry.want(how == Rest::kWatching ? uint32_t{EPOLLIN} : 0);
  rest_ = how;
  rest_ends_ = until;
  turns_before_rest_ = turns_;
  mutex.unlock();
  lookout_->poller.wait_until(until, loop.now());
  mutex.lock();
  lookout_->poller.dispatch();
  rest_ = Rest::kNone;
  if (how == Rest::kWatching || loop.now() >= until)
    caller_expected_ = turns_ >= turns_before_rest_ + kManyTurns;
}

// False if the loop needs a thread inside it.
bool SharedLoop::watch() {
  if (crowded() || !callbacks_.empty() || loop.awaits_replies()) return false;
  step_aside();
  const Instant until = loop.doze();
  if (!callbacks_.empty() || loop.awaits_replies() || until <= loop.now()) return false;
  rest(Rest::kWatching, until);
  if (may_turn()) turn(Instant());
  return true;
}

void SharedLoop::run_background() {
  const MutexLock lock(mutex);
  while (!stopped_) {
    if (core_.attend_if_woken()) caller_expected_ = false;
    if (may_turn() && background_should_turn()) {
      if (watch()) continue;
      if (crowded() && !loop.awaits_replies()) await_posted();
      begin_posted();
      turn(Instant::max());
      continue;
    }
    if (may_turn() && core_.next_tick() <= loop.now()) turn(Instant());
    run_callbacks();
    step_aside();
    if (stopped_ || may_run_callbacks()) continue;
    const Instant lull_ends = loop.now() + (callbacks_expected_ > 0 ? kLullWithCallbacks : kLull);
    rest(Rest::kLull, may_turn() ? std::min(lull_ends, core_.next_tick()) : lull_ends);
  }
  step_aside();
}

}  // namespace tenure::library
