// Shares one event loop among a program's threads.
//
// One thread at a time turns the loop. A blocking call that finds nobody there turns it itself, so it costs
// no hand-over between threads. One that finds another thread there posts its work to that thread, and polls
// its own flag: it never touches the lock, and the calls of many threads share a request. A background thread
// turns the loop when nobody else does. While no reply is due it only watches, from outside, so the loop is
// free for the next call. While one thread makes call after call it does not even that. When many do, it
// turns the loop for all of them, so that its memory stays in one cache.
//
// One thread at a time runs callbacks. A blocking call leaves them to the background thread, if there is one,
// since they might outlast its timeout.
#pragma once

#include <thread>

#include "client/library/callbacks.h"
#include "client/library/caller_flag.h"
#include "client/worker/worker_core.h"
#include "core/base/mutex.h"
#include "core/net/loop.h"
#include "core/net/poller.h"

namespace tenure::library {

class SharedLoop {
 public:
  // What a thread can wait for. Once it has begun, another thread may end it at any time, so it cannot be
  // posted: that would make a follower of a flag that is done.
  class Call {
   public:
    explicit Call(CallerFlag& flag) : flag_(flag) {}
    bool done() const { return flag_.done(); }

   private:
    friend class SharedLoop;
    CallerFlag& flag_;
  };

  // One that the loop begins.
  class BlockingCall : public Call {
   public:
    using Call::Call;
    virtual ~BlockingCall() = default;

   private:
    friend class SharedLoop;
    // Runs once, under the lock, on whichever thread has it. It must lead to SharedLoop::finish.
    virtual void begin(Duration queued) noexcept = 0;

    Instant posted_at_;
  };

  explicit SharedLoop(worker::WorkerCore& core) : core_(core) {}

  // `owner` is kept alive until the thread has ended.
  void start_background(std::shared_ptr<void> owner) ABSL_LOCKS_EXCLUDED(mutex);
  // Runs the callbacks that are left, and ends the thread. From inside a callback it waits for no other
  // thread, which might be waiting for this one.
  void stop() ABSL_LOCKS_EXCLUDED(mutex);

  // Begins the call and waits for it. Returns whether it is done, as opposed to `until` having come.
  bool perform(BlockingCall& call, Instant until) ABSL_LOCKS_EXCLUDED(mutex);
  // The same for a call that has begun.
  bool wait(Call& call, Instant until = Instant::max()) ABSL_LOCKS_EXCLUDED(mutex);
  // Runs `begin`, and then turns the loop for the asynchronous calls that it made, until `done` or `until`.
  void poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until)
      ABSL_LOCKS_EXCLUDED(mutex);
  // Has the core attend to its stock soon. It takes no lock.
  void wake() {
    loop.wake();
    if (lookout_) lookout_->poller.wake();
  }

  // The call may be destroyed as soon as this has marked it done.
  void finish(Call& call) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  // Takes the lock for an asynchronous call, and returns how long that took.
  Duration lock_to_start() ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex);
  // An asynchronous call has begun, and later its callback is due, to run with no lock held.
  void expect_callback() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) { ++callbacks_expected_; }
  size_t callbacks_expected() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) { return callbacks_expected_; }
  void post_callback(UserCallback callback) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    callbacks_.push_back(std::move(callback));
    loop.hurry();
  }
  // After a call that nobody will wait for: sees to it that its requests leave, and that its answer is
  // noticed.
  void dispatch() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // The same for work that has no callback, and yet should not wait for the end of a lull.
  void dispatch_now() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    dispatch();
    wake_background();
  }

  // Once it has stopped, this runs them instead. `owner` is kept alive until then.
  void run_late_callbacks(std::shared_ptr<void> owner) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Waits for the callbacks that another thread is running, unless this thread is inside one itself.
  void await_running_callbacks() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  void poll(Instant until) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  Mutex mutex;
  net::Loop loop;  // guarded by `mutex`, but for the calls that say otherwise

 private:
  static constexpr size_t kMostPosted = 64;

  enum class Rest : uint8_t { kNone, kLull, kWatching };
  // Where the background thread rests.
  struct Lookout {
    explicit Lookout(const net::Loop& loop) : loop_entry(poller, loop.descriptor(), 0, [](uint32_t) {}) {}
    net::Poller poller;
    net::Poller::Entry loop_entry;
  };

  bool post(BlockingCall& call);
  bool lead(Call& call, Instant until) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  bool follow(Call& call, Instant until) ABSL_LOCKS_EXCLUDED(mutex);
  bool wins_vacant_loop();
  bool turning() const { return turner_.load() != std::thread::id(); }
  bool may_turn() const { return !turning() || turner_.load() == std::this_thread::get_id(); }
  void mark_finished_done() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void begin_posted() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // `levels` is how many callbacks this thread may be inside once it runs more. With 0 it runs none.
  void turn(Instant until, unsigned levels = 1) noexcept ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  bool may_run_callbacks(unsigned levels = 1) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return !callbacks_.empty() && callback_depth() < levels &&
           (runner_ == std::thread::id() || runner_ == std::this_thread::get_id());
  }
  void run_callbacks(unsigned levels = 1) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void step_aside() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  bool background_should_turn() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  bool crowded() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void await_posted() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void make_way() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void wake_background() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (std::exchange(rest_, Rest::kNone) != Rest::kNone) lookout_->poller.wake();
  }
  void rest(Rest how, Instant until) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  bool watch() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void run_background() ABSL_LOCKS_EXCLUDED(mutex);

  worker::WorkerCore& core_;
  std::vector<CallerFlag*> followers_ ABSL_GUARDED_BY(mutex);  // begun, and left to another thread
  std::vector<CallerFlag*> finished_ ABSL_GUARDED_BY(mutex);   // and not yet marked done
  bool in_turn_ ABSL_GUARDED_BY(mutex) = false;
  std::vector<UserCallback> callbacks_ ABSL_GUARDED_BY(mutex);
  std::vector<UserCallback> spare_ ABSL_GUARDED_BY(mutex);  // only its room is kept
  std::thread::id runner_ ABSL_GUARDED_BY(mutex);           // of callbacks, if any
  uint64_t runs_ended_ ABSL_GUARDED_BY(mutex) = 0;
  std::condition_variable run_ended_;
  size_t callbacks_expected_ ABSL_GUARDED_BY(mutex) = 0;
  unsigned leaders_ ABSL_GUARDED_BY(mutex) = 0;      // blocking calls that are turning the loop
  unsigned polling_for_ ABSL_GUARDED_BY(mutex) = 0;  // threads in poll_for

  std::thread background_ ABSL_GUARDED_BY(mutex);
  std::optional<Lookout> lookout_;  // made before other threads can call
  Rest rest_ ABSL_GUARDED_BY(mutex) = Rest::kNone;
  Instant rest_ends_ ABSL_GUARDED_BY(mutex);
  uint64_t turns_before_rest_ ABSL_GUARDED_BY(mutex) = 0;
  uint64_t turns_ ABSL_GUARDED_BY(mutex) = 0;
  bool caller_expected_ ABSL_GUARDED_BY(mutex) = false;  // the latest call blocked, so another soon may
  Instant crowded_until_ ABSL_GUARDED_BY(mutex);
  bool stopped_ ABSL_GUARDED_BY(mutex) = false;

  // Other threads poll or write these without the lock, so each has its own cache line.
  alignas(64) std::atomic<std::thread::id> turner_;  // written under the lock; none once it has stepped aside
  alignas(64) std::atomic<unsigned> sleepers_ = 0;
  std::atomic<bool> taking_over_ = false;  // a follower is on its way to the lock
  alignas(64) std::atomic<Instant> starter_waits_since_ = Instant::max();
  std::atomic<uint64_t> starts_ = 0;  // of asynchronous calls; written under the lock
  alignas(64) std::atomic<bool> any_posted_ = false;
  alignas(64) std::array<std::atomic<BlockingCall*>, kMostPosted> posted_{};
};

}  // namespace tenure::library
