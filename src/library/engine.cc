#include "library/engine.h"

#include <fmt/core.h>
#include <pthread.h>

#include <atomic>

#include "library/report.h"

namespace tenure::library {
namespace {

constexpr Duration kInterruptCheck = 100ms;
// How long the first grant is awaited from the devices that are slower than the quickest.
constexpr Duration kStragglers = 200ms;

std::atomic<unsigned> forks{0};
[[maybe_unused]] const int kCountingForks = pthread_atfork(nullptr, nullptr, [] { ++forks; });

size_t credentials_in(const Grant& grant) {
  return std::ranges::count_if(grant.devices,
                               [](const Ticket& ticket) { return ticket.credential.has_value(); });
}

}  // namespace

Engine::Engine(const ConnectOptions& options)
    : forks_at_birth_(forks), interrupted_(options.interrupted), client_(driver_.loop, options.cache) {}

std::shared_ptr<Engine> Engine::join(const ConnectOptions& options) {
  // A forked child leaks it: tearing down the shared epoll set would deafen the parent.
  std::shared_ptr<Engine> engine(new Engine(options), [](Engine* self) {
    if (!self->inert()) delete self;
  });
  engine->await_first_grant(options);
  if (options.background_thread) engine->driver_.start_background(engine);
  return engine;
}

void Engine::begin_joining(const ConnectOptions& options, const std::filesystem::path& socket) {
  const auto give_up_after = [this](Duration delay) {
    return driver_.loop.after(delay, [this] {
      driver_.mutex.assume_held();
      driver_.finish(joined_);
    });
  };
  agent::AgentLink::Events events;
  events.granted = [this, give_up_after](const Grant& grant) {
    driver_.mutex.assume_held();
    const bool first = credentials_in(client_.router().grant()) == 0;
    client_.update(grant);
    if (joined_.done()) return;
    join_obstacle_ = explain(client_.obstacle());
    const size_t removed = std::ranges::count_if(grant.devices, &Ticket::removed);
    if (credentials_in(grant) + removed == grant.devices.size() || client_.obstacle() == Status::kBanned) {
      driver_.finish(joined_);
    }
    if (first && credentials_in(grant) > 0) join_deadline_ = give_up_after(kStragglers);
  };
  events.rung = [this](DeviceIndex device) {
    driver_.mutex.assume_held();
    client_.extents().ring(raw(device));
  };
  events.failed = [this](const std::string& why, bool lasting) {
    driver_.mutex.assume_held();
    join_obstacle_ = why;
    if (lasting) driver_.finish(joined_);
  };
  events.asked = [this](const std::string& topic) {
    driver_.mutex.assume_held();
    return report(topic, client_, counts_);
  };

  join_deadline_ = give_up_after(worker::checked_timeout(options.timeout));
  agent_.emplace(driver_.loop, socket, options.name, std::move(events));
}

void Engine::await_first_grant(const ConnectOptions& options) {
  const std::filesystem::path socket = agent_socket(options);
  {
    const MutexLock lock(driver_.mutex);
    begin_joining(options, socket);
  }
  if (!driver_.perform(joined_, next_interrupt_check())) wait_unless_interrupted(joined_);
  const MutexLock lock(driver_.mutex);
  join_deadline_ = {};
  if (credentials_in(client_.router().grant()) > 0) return;
  if (client_.obstacle() == Status::kBanned) worker::fenced(FenceCause::kBan).raise();
  worker::unavailable(fmt::format("cannot join the agent at {}: {}", socket.string(), join_obstacle_))
      .raise();
}

void Engine::close(Timeout timeout) {
  if (inert()) return;
  timeout = worker::checked_timeout(timeout);
  listen(nullptr);
  CallerFlag flag;
  Driver::BlockingCall closed(flag);
  {
    const MutexLock lock(driver_.mutex);
    if (std::exchange(closing_, true)) return;
    client_.close(timeout, [&](const Result<>&) {
      driver_.mutex.assume_held();
      driver_.finish(closed);
    });
  }
  driver_.wait(closed);
  {
    const MutexLock lock(driver_.mutex);
    agent_.reset();
  }
  driver_.stop();
}

bool Engine::inert() const { return forks.load(std::memory_order_relaxed) != forks_at_birth_; }

void Engine::check_process() const {
  if (inert()) {
    worker::unavailable("this worker belongs to the parent process; connect again after a fork").raise();
  }
}

Timeout Engine::lock_within(Timeout timeout) {
  timeout = worker::checked_timeout(timeout);
  check_process();
  if (driver_.mutex.try_lock()) return timeout;
  const Instant deadline = driver_.loop.now() + timeout;
  driver_.mutex.lock();
  return std::max<Duration>(deadline - driver_.loop.now(), 0s);
}

Instant Engine::next_interrupt_check() const {
  return interrupted_ ? driver_.loop.now() + kInterruptCheck : Instant::max();
}

bool Engine::wait_unless_interrupted(Driver::BlockingCall& call) {
  while (!interrupted_()) {
    if (driver_.wait(call, next_interrupt_check())) return true;
  }
  return false;
}

Result<Claim> Engine::to_claim(Result<worker::Handle> result) {
  if (!result.ok()) return result.error();
  return Claim(shared_from_this(), result.value().detach());
}

Result<std::vector<Result<Claim>>> Engine::to_claims(Result<worker::Outcomes> result) {
  if (!result.ok()) return result.error();
  std::vector<Result<Claim>> claims;
  claims.reserve(result.value().size());
  for (Result<worker::Handle>& outcome : result.value()) claims.push_back(to_claim(std::move(outcome)));
  return claims;
}

void Engine::cancel(const worker::Cancel& cancel) {
  if (inert()) return;
  const MutexLock lock(driver_.mutex);
  if (const auto call = cancel.lock()) call->cancel();
  driver_.dispatch();
}

void Engine::drop(worker::Holding* detached) {
  if (!inert()) driver_.drop(detached);
}

void Engine::listen(std::function<void(const ReleaseRequest&)> listener) {
  // Declared before the lock, since the old listener may own a Claim.
  auto shared = listener ? std::make_shared<decltype(listener)>(std::move(listener)) : nullptr;
  check_process();
  const MutexLock lock(driver_.mutex);
  std::swap(listener_, shared);
  if (!listener_) return client_.extents().on_release_request(nullptr);
  client_.extents().on_release_request([this](ReleaseRequest request) {
    driver_.mutex.assume_held();
    driver_.expect_callback();
    driver_.post_callback([listener = listener_, request = std::move(request)] { (*listener)(request); });
  });
  driver_.dispatch();
}

void Engine::poll(Instant until) {
  const auto alive = shared_from_this();  // a callback may destroy the Worker
  check_process();
  const MutexLock lock(driver_.mutex);
  driver_.poll(until);
}

void Engine::poll_for(const std::function<void()>& begin, const std::atomic<bool>& done, Instant until) {
  const auto alive = shared_from_this();
  check_process();
  driver_.poll_for(begin, done, until);
}

void Engine::count(const std::string& name, uint64_t amount) {
  check_process();
  const MutexLock lock(driver_.mutex);
  counts_[name] += amount;
}

}  // namespace tenure::library
