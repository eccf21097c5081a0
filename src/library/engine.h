// Runs the worker's logic for a real program: joins it to the agent, and turns its calls into blocking and
// asynchronous ones. A Worker and its Claims share one.
#pragma once

#include <map>

#include "agent/client.h"
#include "library/driver.h"
#include "tenure/tenure.h"
#include "worker/client.h"

namespace tenure::library {

class Engine : public std::enable_shared_from_this<Engine> {
 public:
  // Returns once the worker may claim.
  static std::shared_ptr<Engine> join(const ConnectOptions& options);
  void close(Timeout timeout);

  // Whether this is a forked child of the process that joined. Nothing here may then be touched, not even the
  // lock.
  bool inert() const;

  // `begin(client, time_left, done)` starts the operation; it returns a Cancel unless it may simply be left
  // to finish.
  template <typename T, typename Begin>
  Result<T> block(Timeout timeout, Begin begin) {
    Driver::Lock lock = enter(timeout);
    struct Blocked : Driver::Waiter {
      std::optional<Result<T>> result;
    };
    const auto blocked = make_recycled<Blocked>();
    const worker::Cancel cancel = begin(client_, timeout, [this, blocked](Result<T> result) {
      blocked->result.emplace(std::move(result));
      driver_.finish(*blocked);
    });
    if (!wait(lock, *blocked)) {
      if (const auto call = cancel.lock()) call->cancel();
    }
    return blocked->result ? std::move(*blocked->result) : worker::interrupted();
  }

  template <typename T, typename Begin, typename Finish>
  worker::Cancel start(Timeout timeout, Begin begin, Finish finish) {
    struct Started : Recycled {
      Finish finish;
      std::optional<Result<T>> result;
      std::shared_ptr<Engine> closed;  // no thread keeps a closed engine alive for its callbacks
    };
    // Made before the lock is taken, so that it is never destroyed under it: the callback may own a Claim.
    std::unique_ptr<Started> owned(new Started{{}, std::move(finish)});
    std::shared_ptr<Engine> alive;
    Driver::Lock lock = enter(timeout);
    if (closing_) owned->closed = alive = shared_from_this();  // the callback may drop the last Claim
    worker::Cancel cancel = begin(client_, timeout, [this, started = owned.get()](Result<T> result) {
      started->result.emplace(std::move(result));
      driver_.post_callback(
          [due = std::unique_ptr<Started>(started)] { due->finish(std::move(*due->result)); });
    });
    std::ignore = owned.release();  // nothing was thrown, so the client will answer, and that takes it over
    driver_.expect_callback();
    driver_.dispatch(lock);
    return cancel;
  }
  void cancel(const worker::Cancel& cancel);

  // Runs `use(client)` under the lock, for what needs no answer from a device.
  template <typename Use>
  auto with_client(Use use) {
    const Driver::Lock lock = enter();
    return use(client_);
  }

  Result<Claim> to_claim(Result<worker::Handle> result);
  auto wrapping_claim(Callback<Claim> done) {
    return
        [this, done = std::move(done)](Result<worker::Handle> result) { done(to_claim(std::move(result))); };
  }
  void drop(worker::Handle handle);
  void listen(std::function<void(const ReleaseRequest&)> listener);
  void poll(Instant until);
  void count(const std::string& name, uint64_t amount);

 private:
  explicit Engine(const ConnectOptions& options);
  Driver::Lock enter();
  // Takes any wait for the lock out of `timeout`.
  Driver::Lock enter(Timeout& timeout);
  bool wait(Driver::Lock& lock, Driver::Waiter& waiter);
  void await_first_grant(const ConnectOptions& options);

  const unsigned forks_at_birth_;
  const std::function<bool()> interrupted_;
  Driver driver_;
  worker::Client client_;
  std::shared_ptr<std::function<void(const ReleaseRequest&)>> listener_;
  std::map<std::string, uint64_t> counts_;
  Driver::Waiter joined_;
  std::string join_obstacle_ = "no answer";
  Runtime::Timer join_deadline_;
  bool closing_ = false;
  std::optional<agent::Client> agent_;
};

}  // namespace tenure::library
