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
    : forks_at_birth_(forks), interrupted_(options.interrupted), client_(driver_.loop(), options.cache) {}

std::shared_ptr<Engine> Engine::join(const ConnectOptions& options) {
  // A forked child leaks it: tearing down the shared epoll set would deafen the parent.
  std::shared_ptr<Engine> engine(new Engine(options), [](Engine* self) {
    if (!self->inert()) delete self;
  });
  engine->await_first_grant(options);
  if (options.background_thread) {
    const Driver::Lock lock = engine->driver_.lock();
    engine->driver_.start_background(engine);
  }
  return engine;
}

void Engine::await_first_grant(const ConnectOptions& options) {
  const std::filesystem::path socket = agent_socket(options);
  Driver::Lock lock = driver_.lock();
  const auto give_up_after = [this](Duration delay) {
    return driver_.loop().after(delay, [this] { driver_.finish(joined_); });
  };
  agent::Client::Events events;
  events.granted = [this, give_up_after](const Grant& grant) {
    const bool first = credentials_in(client_.router().grant()) == 0;
    client_.update(grant);
    if (joined_.done) return;
    join_obstacle_ = explain(client_.obstacle());
    if (credentials_in(grant) == grant.devices.size() || client_.obstacle() == Status::kBanned) {
      driver_.finish(joined_);
    }
    if (first && credentials_in(grant) > 0) join_deadline_ = give_up_after(kStragglers);
  };
  events.rung = [this](DeviceIndex device) { client_.extents().ring(raw(device)); };
  events.failed = [this](const std::string& why, bool lasting) {
    join_obstacle_ = why;
    if (lasting) driver_.finish(joined_);
  };
  events.asked = [this](const std::string& topic) { return report(topic, client_, counts_); };

  join_deadline_ = give_up_after(worker::checked_timeout(options.timeout));
  agent_.emplace(driver_.loop(), socket, options.name, std::move(events));
  wait(lock, joined_);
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
  Driver::Lock lock = driver_.lock();
  if (std::exchange(closing_, true)) return;
  Driver::Waiter closed;
  client_.close(timeout, [&](const Result<>&) { driver_.finish(closed); });
  driver_.wait(lock, closed, Instant::max());
  agent_.reset();
  driver_.stop(std::move(lock));
}

bool Engine::inert() const { return forks.load(std::memory_order_relaxed) != forks_at_birth_; }

Driver::Lock Engine::enter() {
  if (inert()) {
    worker::unavailable("this worker belongs to the parent process; connect again after a fork").raise();
  }
  return driver_.lock();
}

Driver::Lock Engine::enter(Timeout& timeout) {
  timeout = worker::checked_timeout(timeout);
  if (Driver::Lock lock = inert() ? Driver::Lock() : driver_.try_lock()) return lock;
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  Driver::Lock lock = enter();
  timeout = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s);
  return lock;
}

bool Engine::wait(Driver::Lock& lock, Driver::Waiter& waiter) {
  if (!interrupted_) return driver_.wait(lock, waiter, Instant::max());
  while (!driver_.wait(lock, waiter, driver_.loop().now() + kInterruptCheck)) {
    lock.unlock();
    const bool stop = interrupted_();
    lock.lock();
    if (stop) return waiter.done;
  }
  return true;
}

Result<Claim> Engine::to_claim(Result<worker::Handle> result) {
  if (!result.ok()) return result.error();
  return Claim(shared_from_this(), std::move(result.value()));
}

void Engine::cancel(const worker::Cancel& cancel) {
  if (inert()) return;
  Driver::Lock lock = driver_.lock();
  if (const auto call = cancel.lock()) call->cancel();
  driver_.dispatch(lock);
}

void Engine::drop(worker::Handle handle) {
  if (inert()) return;
  Driver::Lock lock = driver_.lock();
  client_.release(std::move(handle), kDefaultTimeout, [](const Result<bool>&) {});
  driver_.dispatch(lock);
}

void Engine::listen(std::function<void(const ReleaseRequest&)> listener) {
  // Declared before the lock, since the old listener may own a Claim.
  auto shared = listener ? std::make_shared<decltype(listener)>(std::move(listener)) : nullptr;
  Driver::Lock lock = enter();
  std::swap(listener_, shared);
  if (!listener_) return client_.extents().on_release_request(nullptr);
  client_.extents().on_release_request([this](ReleaseRequest request) {
    driver_.expect_callback();
    driver_.post_callback([listener = listener_, request = std::move(request)] { (*listener)(request); });
  });
  driver_.dispatch(lock);
}

void Engine::poll(Instant until) {
  const auto alive = shared_from_this();  // a callback may destroy the Worker
  Driver::Lock lock = enter();
  driver_.poll(lock, until);
}

void Engine::count(const std::string& name, uint64_t amount) {
  const Driver::Lock lock = enter();
  counts_[name] += amount;
}

}  // namespace tenure::library
