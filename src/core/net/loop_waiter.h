// How a loop waits. Waking a sleeping process costs both it and the waker more than a whole request does,
// so a reply that is due is polled for first.
#pragma once

#include "core/base/mutex.h"
#include "core/net/link.h"
#include "core/net/poll_time.h"
#include "core/net/spinner.h"

namespace tenure::net {

class LoopWaiter {
 public:
  explicit LoopWaiter(Hub& hub);

  // Returns when a ring or the poller has news, at `deadline`, or earlier. `lock` may be null.
  void wait(Instant deadline, Mutex* lock);
  // Ends the current wait, or else the next. Any thread may call it. Only a sleeper costs a system call.
  void wake();
  void set_attended(bool attended) { attended_ = attended; }
  // Whether polling has lately paid. Any thread may ask.
  bool replies_are_quick() const { return replies_are_quick_.load(std::memory_order_relaxed); }

  // These tell other threads about the one that is in wait(), if there is one.
  bool waits_past(Instant when) const { return until_ && when < *until_; }
  bool waiting() const { return until_.has_value(); }
  bool napping() const { return waiting() && napping_; }  // no doorbell would wake it

 private:
  class Away;

  void spin(Instant now, Instant deadline, Mutex* lock);
  void sleep(Instant now, Instant deadline, Mutex* lock);

  Hub& hub_;
  Spinner spinner_;
  PollTime spin_for_large_;
  Duration waited_for_large_{};  // since bytes last moved
  std::vector<Ring::Probe> probes_;
  std::optional<Instant> until_;
  bool napping_ = false;
  bool attended_ = true;
  Instant last_moved_{};
  Instant spin_until_{};
  Instant sockets_seen_{};
  unsigned misses_ = 0;  // waits since a spin last found anything
  unsigned hits_ = 0;    // spins in a row that did
  alignas(64) std::atomic<bool> replies_are_quick_ = true;
  alignas(64) std::atomic<bool> woken_ = false;
  std::atomic<bool> asleep_ = false;
};

}  // namespace tenure::net
