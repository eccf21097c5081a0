// Runs the worker's logic for a real program: joins it to the agent, and turns its calls into blocking and
// asynchronous ones. A Worker and its Claims share one.
#pragma once

#include <map>

#include "client/agent_link/agent_link.h"
#include "client/library/cancellation.h"
#include "client/library/dropped_permits.h"
#include "client/library/shared_loop.h"
#include "client/worker/front/headroom.h"
#include "client/worker/worker_core.h"
#include "core/base/owning_process.h"
#include "tenure/tenure.h"

namespace tenure::library {

using worker::OnShortage;

// In place of the number of calls that one stands for: it lets go, and so needs no new headroom.
inline constexpr size_t kLetsGo = 0;

class Engine : public std::enable_shared_from_this<Engine> {
 public:
  // Returns once the worker may claim.
  static std::shared_ptr<Engine> join(const ConnectOptions& options);
  // A destructor's close is not `interruptible`, since it could not pass an exception on.
  void close(Timeout timeout, bool interruptible);

  // Whether this is a forked child of the process that joined. Nothing here may then be touched, not even the
  // lock.
  bool inert() const { return !process_.is_this(); }

  // `begin(core, time_left, done)` starts the operation, perhaps on another thread. It returns a Cancel
  // unless the operation may simply be left to finish.
  template <typename T, typename Begin>
  Result<T> block(Timeout timeout, Begin begin, size_t calls = 1) {
    if (!admits(calls)) return worker::out_of_memory();
    const Inside inside(*this);
    // Nothing that another thread writes is on this stack, which `interrupted` may swap for a greenlet's.
    const auto flag = std::make_unique<CallerFlag>();
    auto call =
        std::make_unique<BlockedCall<T, Begin>>(*flag, *this, checked_timeout(timeout), std::move(begin));
    const Wait wait = perform(*call);
    if (!wait.done) {
      if (inert()) {
        std::ignore = call.release();  // it goes on in the parent
        std::rethrow_exception(wait.thrown);
      }
      const bool answered = cut_short(call);
      if (wait.thrown) {
        if (answered && call->result) drop_claims(*call->result);
        std::rethrow_exception(wait.thrown);
      }
      if (!answered) return worker::interrupted();
    }
    if (call->thrown) std::rethrow_exception(call->thrown);
    return std::move(*call->result);  // NOLINT(bugprone-unchecked-optional-access)
  }

  template <typename T, typename Begin, typename Finish>
  worker::Cancel start(Timeout timeout, Begin begin, Finish finish, size_t calls = 1) {
    struct Started : Recycled {
      Finish finish;
      std::optional<Result<T>> result;
      std::shared_ptr<Engine> closed;  // no thread keeps a closed engine alive for its callbacks
    };
    // Made before the lock is taken, so that it is never destroyed under it: the callback may own a Claim.
    std::unique_ptr<Started> owned(new Started{{}, std::move(finish)});
    std::shared_ptr<Engine> alive;
    const Inside inside(*this);
    const Timeout left = lock_within(timeout);
    const MutexLock lock(shared_loop_.mutex, std::adopt_lock);
    if (closing_) owned->closed = alive = shared_from_this();  // the callback may drop the last Claim
    std::optional<Error> refusal;
    if (!admits(calls, shared_loop_.callbacks_expected())) {
      const OnShortage callers(inside.rule.outer());  // so that refusals do not use up the headroom
      refusal = worker::out_of_memory();
    }
    core_.attend();
    worker::Done<T> done = [this, started = owned.get()](Result<T> result) {
      shared_loop_.mutex.assume_held();
      started->result.emplace(std::move(result));
      shared_loop_.post_callback(
          [due = std::unique_ptr<Started>(started)] { due->finish(std::move(*due->result)); });
    };
    worker::Cancel cancel =
        refusal ? worker::fail(done, std::move(*refusal)) : begin(core_, left, std::move(done));
    std::ignore = owned.release();  // nothing was thrown, so the core will answer, and that takes it over
    shared_loop_.expect_callback();
    shared_loop_.dispatch();
    if (alive) shared_loop_.run_late_callbacks(alive);
    return cancel;
  }
  void cancel(const worker::Cancel& cancel);
  std::function<void()> stopping(const worker::Cancel& cancel);

  // Runs `use(core)` under the lock, for what needs no answer from a device.
  template <typename Use>
  auto with_core(Use use) {
    const Inside inside(*this);
    const MutexLock lock(shared_loop_.mutex);
    if (core_.attend()) shared_loop_.dispatch_now();
    return use(core_);
  }

  // The same, for a `use` that leaves the loop work that should not wait.
  template <typename Use>
  void prompt(Use use) {
    const Inside inside(*this);
    const MutexLock lock(shared_loop_.mutex);
    core_.attend();
    use(core_);
    shared_loop_.dispatch_now();
  }

  // These three do not take the lock.
  worker::Stock::Taken take(BlockCount blocks, bool evicts) {
    check_process();
    return stock_.take(blocks, shared_loop_.loop.uptime(), evicts);
  }
  BlockCount evicted() const { return stock_.evicted(); }
  void drop(worker::Stock::Drop drop) {
    if (inert()) return;
    dropped_permits_.end(*drop.holding);
    if (const worker::Stock::Duty duty = stock_.drop(drop); duty.wake) wake();
  }
  void wake() {
    const CancellationHeldOff held_off;
    shared_loop_.wake();
  }

  const DroppedPermits& dropped_permits() const { return dropped_permits_; }

  static Engine* of(const worker::Holding& holding) { return static_cast<Engine*>(holding.library.get()); }
  Claim to_claim(worker::Holding* detached) {
    if (!detached->library) detached->library = shared_from_this();
    return Claim(detached);
  }
  // Outside the lock, a Handle may only be moved, and must end up here.
  Result<Claim> to_claim(Result<worker::Handle> result);
  auto wrapping_claim(Callback<Claim> done) {
    return
        [this, done = std::move(done)](Result<worker::Handle> result) { done(to_claim(std::move(result))); };
  }
  Result<std::vector<Result<Claim>>> to_claims(Result<worker::Outcomes> result);
  using Listener = std::function<void(const ReleaseRequest&)>;
  void listen(Listener listener);
  void poll(Instant until);
  void poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until);
  void count(const std::string& name, uint64_t amount);
  std::shared_ptr<agent::CountFile> count_file();  // null once it is closed

 private:
  // A thread is inside a call. It throws in a forked child.
  struct Inside : CancellationHeldOff {
    explicit Inside(const Engine& engine) { engine.check_process(); }
    const OnShortage rule{OnShortage::kRetry};
  };

  // How a caller's wait ended. If the call is not done, the program's `interrupted` said true or threw.
  struct Wait {
    bool done = true;
    std::exception_ptr thrown{};
  };

  template <typename T, typename Begin>
  struct BlockedCall final : SharedLoop::BlockingCall, Recycled {
    BlockedCall(CallerFlag& flag, Engine& owner, Timeout limit, Begin how)
        : BlockingCall(flag), engine(owner), timeout(limit), operation(std::move(how)) {}

    void begin(Duration queued) noexcept override {
      engine.shared_loop_.mutex.assume_held();
      engine.core_.attend();  // a claim that the caller has dropped is dead before its call begins
      try {
        cancel = operation(engine.core_, time_left(timeout, queued),
                           [this](Result<T> outcome) { answer(std::move(outcome)); });
        begun = true;
        if (!result) return;
      } catch (...) {
        thrown = std::current_exception();
      }
      engine.shared_loop_.finish(*this);
    }

    void answer(Result<T> outcome) {
      engine.shared_loop_.mutex.assume_held();
      result.emplace(std::move(outcome));
      cancel.reset();  // so that its memory is freed by the thread that will use it again
      if (abandoned) {
        delete this;
      } else if (begun) {
        engine.shared_loop_.finish(*this);
      }
    }

    Engine& engine;
    const Timeout timeout;
    Begin operation;
    worker::Cancel cancel;
    std::optional<Result<T>> result;
    std::exception_ptr thrown;
    bool begun = false;      // until then it must not be finished, since its caller would destroy it
    bool abandoned = false;  // by a caller that was interrupted, so its answer destroys it
  };

  // Ends the call as its timeout would. False if it has to go on, and then it owns itself.
  template <typename Call>
  bool cut_short(std::unique_ptr<Call>& call) {
    {
      const MutexLock lock(shared_loop_.mutex);
      if (const auto cancellable = call->cancel.lock()) cancellable->cancel();
      if (!call->result && !call->thrown) {
        call.release()->abandoned = true;
        return false;
      }
    }
    return shared_loop_.wait(*call);  // the turning thread may have yet to mark it done
  }

  // Drops each claim in an outcome that its caller will never see. An accepted one is then put back.
  template <typename T>
  void drop_claims(T& outcome) {
    if constexpr (std::is_same_v<T, worker::Handle>) {
      to_claim(outcome.detach());
    } else if constexpr (requires { outcome.ok(); }) {
      if (outcome.ok()) drop_claims(outcome.value());
    } else if constexpr (requires { outcome.second; }) {
      drop_claims(outcome.second);
    } else if constexpr (!std::is_trivial_v<T>) {
      for (auto& each : outcome) drop_claims(each);
    }
  }

  // A timeout that has run out must not become 0, which asks an accept to look once.
  static Timeout time_left(Timeout timeout, Duration spent) {
    return std::max<Timeout>(timeout - spent, std::min<Timeout>(timeout, 1ns));
  }

  static bool admits(size_t calls, size_t under_way = 0) {
    if (calls == kLetsGo) worker::need_some_headroom();
    return calls == kLetsGo ||
           worker::keep_headroom_for_calls(std::min<size_t>(calls, kMostClaimsAtOnce) + under_way);
  }

  explicit Engine(const ConnectOptions& options);
  void check_process() const;
  // Returns what is left of `timeout`.
  Timeout lock_within(Timeout timeout) ABSL_EXCLUSIVE_LOCK_FUNCTION(shared_loop_.mutex);
  Instant next_interrupt_check() const;
  Wait perform(SharedLoop::BlockingCall& call) ABSL_LOCKS_EXCLUDED(shared_loop_.mutex);
  Wait await(SharedLoop::Call& call) ABSL_LOCKS_EXCLUDED(shared_loop_.mutex);
  Wait await_overdue(SharedLoop::Call& call) ABSL_LOCKS_EXCLUDED(shared_loop_.mutex);
  // Returns the one that it replaces.
  std::shared_ptr<Listener> set_listener(Listener listener) ABSL_LOCKS_EXCLUDED(shared_loop_.mutex);
  void tell_listener(const ReleaseRequest& request) ABSL_LOCKS_EXCLUDED(shared_loop_.mutex);
  void begin_joining(const ConnectOptions& options, const cluster::AgentSocket& socket)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(shared_loop_.mutex);
  void report_losses() ABSL_EXCLUSIVE_LOCKS_REQUIRED(shared_loop_.mutex);
  void await_first_grant(const ConnectOptions& options);

  const OwningProcess process_;
  const std::function<bool()> interrupted_;
  DroppedPermits dropped_permits_;
  SharedLoop shared_loop_{core_};
  worker::WorkerCore core_ ABSL_GUARDED_BY(shared_loop_.mutex);
  worker::Stock& stock_ = core_.stock();
  std::shared_ptr<Listener> listener_ ABSL_GUARDED_BY(shared_loop_.mutex);
  std::map<std::string, uint64_t> counts_ ABSL_GUARDED_BY(shared_loop_.mutex);
  CallerFlag joined_flag_;
  CallerFlag closed_flag_;
  SharedLoop::Call joined_{joined_flag_};
  SharedLoop::Call closed_{closed_flag_};
  std::string join_obstacle_ ABSL_GUARDED_BY(shared_loop_.mutex) = "no answer";
  Runtime::Timer join_deadline_ ABSL_GUARDED_BY(shared_loop_.mutex);
  Runtime::Timer stragglers_ ABSL_GUARDED_BY(shared_loop_.mutex);
  bool closing_ ABSL_GUARDED_BY(shared_loop_.mutex) = false;
  std::optional<agent::AgentLink> agent_ ABSL_GUARDED_BY(shared_loop_.mutex);
};

}  // namespace tenure::library
