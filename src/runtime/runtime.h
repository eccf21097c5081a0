// The seam between protocol logic and the world. Logic sees time, chance and devices only through a Runtime,
// so the same code runs over sockets (net/loop.h) and in the deterministic simulator.
//
// A Runtime is one thread of control. It never calls back from inside a call made to it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/recycler.h"
#include "protocol/identity.h"
#include "protocol/wire.h"

namespace tenure {

// A reply whose payload is valid only during the callback that gets it.
struct ReplyView {
  Status status = Status::kBroken;
  FenceCause cause = FenceCause::kNone;
  DeviceTime now{};
  ByteView payload;
};

// One connection to a device. Destroying it closes it, and may be done from inside its observer's calls.
class Link {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_open(const DeviceInfo& device) = 0;
    virtual void on_reply(const ReplyView& reply) = 0;  // kRung too
    // The last call: kBroken, or why the device refused the handshake.
    virtual void on_close(Status status, FenceCause cause) = 0;
  };

  virtual ~Link() = default;
  // Copies the request, whose payload is both parts, and sends it before the runtime next waits.
  // REQUIRES: on_open has been called.
  virtual void send(Op op, ByteView first, ByteView second) = 0;
  // Rises whenever bytes move, so that a slow link can be told from a dead one.
  virtual uint64_t progress() const = 0;
  // Whether it waits for a name server, whose silence says nothing about the device.
  virtual bool looking_up() const { return false; }
  // Bytes of requests that it still keeps a copy of.
  virtual size_t backlog() const { return 0; }
};

class Runtime {
 public:
  using Callback = std::function<void()>;

  // Cancels its callback when destroyed or assigned to. It must not outlive the runtime.
  class [[nodiscard]] Timer {
   public:
    Timer() = default;
    Timer(Timer&& other) noexcept
        : runtime_(std::exchange(other.runtime_, nullptr)), key_(std::move(other.key_)) {}
    Timer& operator=(Timer other) noexcept {
      std::swap(runtime_, other.runtime_);
      std::swap(key_, other.key_);
      return *this;
    }
    ~Timer() {
      if (runtime_ != nullptr) runtime_->timers_.erase(key_);
    }

   private:
    friend class Runtime;
    using Key = std::pair<Instant, uint64_t>;
    Timer(Runtime* runtime, Key key) : runtime_(runtime), key_(std::move(key)) {}
    Runtime* runtime_ = nullptr;
    Key key_;
  };

  virtual ~Runtime() = default;
  virtual Instant now() const = 0;
  virtual uint64_t random() = 0;
  virtual std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                                     Link::Observer& observer) = 0;

  Timer at(Instant when, Callback callback);
  Timer after(Duration delay, Callback callback) { return at(now() + delay, std::move(callback)); }

 protected:
  std::optional<Instant> next_timer() const;
  void run_due_timers();

 private:
  std::map<Timer::Key, Callback, std::less<>, Recycling<std::pair<const Timer::Key, Callback>>> timers_;
  uint64_t timers_made_ = 0;
};

}  // namespace tenure
