// The real Runtime: epoll, the steady clock, and links over TCP or shared-memory rings.
#pragma once

#include "core/base/mutex.h"
#include "core/base/system.h"
#include "core/runtime/task.h"

namespace tenure::net {

// Links, watches and timers must not outlive their loop. A forked child may destroy them all, but not use
// them.
class Loop : public Runtime {
 public:
  // Stops watching when destroyed, which may be done from inside any callback.
  class Watch {
   public:
    virtual ~Watch() = default;
  };

  Loop();
  ~Loop() override;

  Instant now() const override;
  Instant uptime() const override;
  uint64_t random() override;
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override;
  unsigned spare_cores() override;

  // Until this is called, once, no link has a thread of its own.
  void allow_threads();

  // Calls back while `fd` is readable or hung up.
  std::unique_ptr<Watch> watch(int fd, Callback callback);

  // Sends what links have queued, waits for something to happen or for `until`, runs the callbacks, and sends
  // what they queued. Threads that share a loop guard it with one mutex and pass it, held. It is
  // let go for the wait alone. One thread turns at a time. It may return early with nothing done.
  void turn(Instant until, Mutex* lock = nullptr);

  // Sends what links have queued. If another thread is waiting in turn() and now has cause to wait
  // differently (an earlier timer, a reply to poll for, output left over), wakes it.
  void flush();

  // For a thread that watches the loop and leaves others free to turn it. After a flush, this returns a time.
  // Until then, or the next turn or flush, the loop needs a turn only if `descriptor` is readable.
  Instant doze();
  int descriptor() const;

  // From a callback: a caller has its answer, so this turn ends soon, and leaves its timers to the next.
  void hurry();

  // Says whether anybody waits for what later turns bring. If not, they do not poll for replies on sockets.
  void set_attended(bool attended);

  // Whether a request that a caller waits for is unanswered on an open link.
  bool awaits_replies() const;

  // Ends the wait of turn(). This call and the next are safe from any thread with no lock.
  void wake();
  // Whether replies lately come so soon that polling for one costs less than sleeping.
  bool replies_are_quick() const;

  // Turns until the task has ended.
  template <typename T>
  T run(Task<T> task) {
    while (task.running()) turn(Instant::max());
    return task.result();
  }

  // Turns until SIGTERM or SIGINT, or until `task` has ended.
  // REQUIRES: block_stop_signals() ran before any thread began.
  void run_until_stopped(const Task<>* task = nullptr);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

void block_stop_signals();
Fd stop_signal_fd();  // readable while one of them is pending

}  // namespace tenure::net
