#include "client/library/engine.h"

#include <fmt/core.h>

#include "client/library/report.h"
#include "core/config/config.h"

namespace tenure::library {
namespace {

constexpr Duration kInterruptCheck = 100ms;
// How long the first grant is awaited from the devices that are slower than the quickest.
// No claim waits for one that has granted nothing.
constexpr Duration kStragglers = worker::Claimer::kPatience;

}  // namespace

Engine::Engine(const ConnectOptions& options)
    : interrupted_(options.interrupted), core_(shared_loop_.loop, options.cache) {}

std::shared_ptr<Engine> Engine::join(const ConnectOptions& options) {
  if (!admits(1)) worker::out_of_memory().raise();
  // A forked child leaks it, because closing the epoll set that they share would stop the parent's events.
  std::shared_ptr<Engine> engine(new Engine(options), [](Engine* self) {
    const CancellationHeldOff held_off;
    const OnShortage rule(OnShortage::kRetry);
    if (!self->inert()) delete self;
  });
  const Inside inside(*engine);
  engine->await_first_grant(options);
  if (options.background_thread) engine->shared_loop_.start_background(engine);
  return engine;
}

void Engine::begin_joining(const ConnectOptions& options, const cluster::AgentSocket& socket) {
  agent::AgentLink::Events events;
  events.granted = [this](const Grant& grant) {
    shared_loop_.mutex.assume_held();
    const worker::Router& router = core_.router();
    const bool first = router.live().none();
    core_.update(grant);
    report_losses();
    if (joined_.done()) return;
    join_obstacle_ = explain(core_.obstacle());
    // It goes by tenancies, since the grants of an agent that has just restarted repeat no credential.
    if (router.live() == router.serving() || core_.obstacle() == Status::kBanned) {
      shared_loop_.finish(joined_);
    } else if (first) {
      stragglers_ = shared_loop_.loop.after(kStragglers, [this] {
        shared_loop_.mutex.assume_held();
        if (core_.router().live().any()) shared_loop_.finish(joined_);
      });
    }
  };
  events.shared_permits = [this](Fd file) { dropped_permits_.use(std::move(file)); };
  core_.extents().watch_gives([this](worker::Holding& holding, bool is_giving) {
    is_giving ? dropped_permits_.suspend(holding) : dropped_permits_.resume(holding);
  });
  events.rung = [this](DeviceIndex device) {
    shared_loop_.mutex.assume_held();
    core_.extents().ring(raw(device));
  };
  events.failed = [this](const std::string& why, bool lasting) {
    shared_loop_.mutex.assume_held();
    join_obstacle_ = why;
    if (lasting) shared_loop_.finish(joined_);
  };
  events.asked = [this](const std::string& topic) {
    shared_loop_.mutex.assume_held();
    core_.collect();
    return report(topic, core_, counts_);
  };

  join_deadline_ = shared_loop_.loop.after(checked_timeout(options.timeout), [this] {
    shared_loop_.mutex.assume_held();
    shared_loop_.finish(joined_);
  });
  agent_.emplace(shared_loop_.loop, socket, options.name, std::move(events));
  core_.on_busy_refusal([this](size_t device) {
    shared_loop_.mutex.assume_held();
    const OnShortage rule(OnShortage::kRetry);
    if (agent_) ++agent_->count_file()->busy_refusals(device);
  });
}

// A tenancy can be lost with no fence, as when other memory answered for a moment, and only the agent can
// then end it. The agent may miss the report, so each grant repeats it.
void Engine::report_losses() {
  for (size_t device = 0; device < core_.router().devices(); ++device) {
    const auto& tenancy = core_.router().tenancy(device);
    if (!tenancy) continue;
    tenancy->session.on_loss([this, identity = tenancy->session.identity()] {
      shared_loop_.mutex.assume_held();
      if (agent_) agent_->report_lost(identity);
    });
  }
}

void Engine::await_first_grant(const ConnectOptions& options) {
  const auto socket = cluster::find_agent_socket(options.socket, options.directory, options.head);
  {
    const MutexLock lock(shared_loop_.mutex);
    begin_joining(options, socket);
  }
  if (const Wait wait = await(joined_); wait.thrown) std::rethrow_exception(wait.thrown);
  const MutexLock lock(shared_loop_.mutex);
  join_deadline_ = {};
  stragglers_ = {};
  if (core_.router().live().any()) return;
  if (core_.obstacle() == Status::kBanned) worker::fenced(FenceCause::kBan).raise();
  unavailable(fmt::format("cannot join the agent at {}: {}", socket.path.string(), join_obstacle_)).raise();
}

void Engine::close(Timeout timeout, bool interruptible) {
  if (inert()) return;
  const Inside inside(*this);
  timeout = checked_timeout(timeout);
  set_listener(nullptr);
  {
    const MutexLock lock(shared_loop_.mutex);
    if (std::exchange(closing_, true)) return;
    core_.close(timeout, [this](const Result<>&) {
      shared_loop_.mutex.assume_held();
      shared_loop_.finish(closed_);
    });
  }
  const Wait wait = interruptible ? await(closed_) : Wait();
  if (wait.thrown && inert()) std::rethrow_exception(wait.thrown);
  if (!wait.done) prompt([](worker::WorkerCore& core) { core.end_close(); });
  shared_loop_.wait(closed_);
  {
    const MutexLock lock(shared_loop_.mutex);
    if (agent_) agent_->leave_counts();
    agent_.reset();
  }
  shared_loop_.stop();
  if (wait.thrown) std::rethrow_exception(wait.thrown);
}

void Engine::check_process() const {
  if (inert()) {
    unavailable("this worker belongs to the parent process; connect again after a fork").raise();
  }
}

Timeout Engine::lock_within(Timeout timeout) {
  timeout = checked_timeout(timeout);
  return time_left(timeout, shared_loop_.lock_to_start());
}

Instant Engine::next_interrupt_check() const {
  return interrupted_ ? shared_loop_.loop.now() + kInterruptCheck : Instant::max();
}

Engine::Wait Engine::perform(SharedLoop::BlockingCall& call) {
  return shared_loop_.perform(call, next_interrupt_check()) ? Wait() : await_overdue(call);
}

Engine::Wait Engine::await(SharedLoop::Call& call) {
  return shared_loop_.wait(call, next_interrupt_check()) ? Wait() : await_overdue(call);
}

Engine::Wait Engine::await_overdue(SharedLoop::Call& call) {
  do {
    try {
      const OnShortage programs(OnShortage::kThrow);
      const bool interrupted = interrupted_();
      check_process();  // a signal handler may have forked
      if (interrupted) return {.done = false};
    } catch (...) {
      return {.done = false, .thrown = std::current_exception()};
    }
  } while (!shared_loop_.wait(call, next_interrupt_check()));
  return {};
}

Result<Claim> Engine::to_claim(Result<worker::Handle> result) {
  if (!result.ok()) return result.error();
  return to_claim(result.value().detach());
}

Result<std::vector<Result<Claim>>> Engine::to_claims(Result<worker::Outcomes> result) {
  if (!result.ok()) return result.error();
  const OnShortage rule(OnShortage::kRetry);  // a Handle must not be lost
  std::vector<Result<Claim>> claims;
  claims.reserve(result.value().size());
  for (Result<worker::Handle>& outcome : result.value()) claims.push_back(to_claim(std::move(outcome)));
  return claims;
}

void Engine::cancel(const worker::Cancel& cancel) {
  if (inert()) return;
  const Inside inside(*this);
  const MutexLock lock(shared_loop_.mutex);
  if (const auto call = cancel.lock()) call->cancel();
  shared_loop_.dispatch();
}

std::function<void()> Engine::stopping(const worker::Cancel& cancel) {
  const OnShortage rule(OnShortage::kRetry);  // the call has begun
  return [weak = weak_from_this(), cancel] {
    if (const auto alive = weak.lock()) alive->cancel(cancel);
  };
}

void Engine::listen(Listener listener) {
  const Inside inside(*this);
  const std::shared_ptr<Listener> old = set_listener(std::move(listener));
  const MutexLock lock(shared_loop_.mutex);
  if (old.use_count() > 1) shared_loop_.await_running_callbacks();  // it is running
}

// The old one must not be destroyed under the lock, since it may own a Claim.
std::shared_ptr<Engine::Listener> Engine::set_listener(Listener listener) {
  auto shared = listener ? std::make_shared<Listener>(std::move(listener)) : nullptr;
  const MutexLock lock(shared_loop_.mutex);
  std::swap(listener_, shared);
  const Listener post = [this](const ReleaseRequest& request) {
    shared_loop_.mutex.assume_held();
    shared_loop_.expect_callback();
    shared_loop_.post_callback([this, request] { tell_listener(request); });
  };
  core_.extents().on_release_request(listener_ ? post : nullptr);
  if (listener_) shared_loop_.dispatch();
  return shared;
}

// The listener of this moment, and not of the one at which the request came.
void Engine::tell_listener(const ReleaseRequest& request) {
  std::shared_ptr<Listener> listener;
  {
    const MutexLock lock(shared_loop_.mutex);
    listener = listener_;
  }
  if (listener) (*listener)(request);
}

void Engine::poll(Instant until) {
  const auto alive = shared_from_this();  // a callback may destroy the Worker
  const Inside inside(*this);
  const MutexLock lock(shared_loop_.mutex);
  shared_loop_.poll(until);
}

void Engine::poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until) {
  const auto alive = shared_from_this();
  const Inside inside(*this);
  const auto begin_outside = [&] {
    const OnShortage callers(inside.rule.outer());
    begin();
  };
  shared_loop_.poll_for(begin_outside, done, until);
}

void Engine::count(const std::string& name, uint64_t amount) {
  const Inside inside(*this);
  const MutexLock lock(shared_loop_.mutex);
  counts_[name] += amount;
}

std::shared_ptr<agent::CountFile> Engine::count_file() {
  const Inside inside(*this);
  const MutexLock lock(shared_loop_.mutex);
  return agent_ ? agent_->count_file() : nullptr;
}

}  // namespace tenure::library
