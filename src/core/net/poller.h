// epoll, with entries that may be destroyed at any time: inside a callback, or between wait() and dispatch().
// If any entry is edge-triggered, each wait needs its dispatch.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <vector>

#include "core/base/owning_process.h"
#include "core/base/system.h"
#include "core/base/units.h"

namespace tenure::net {

class Poller {
 public:
  class Entry {
   public:
    using Callback = std::function<void(uint32_t events)>;

    Entry(Poller& poller, int fd, uint32_t events, Callback callback);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    void want(uint32_t events);  // costs nothing if they are the same

   private:
    friend class Poller;
    int control(int operation) const;

    Poller& poller_;
    const int fd_;
    const uint32_t serial_;  // tells it from earlier entries for the same descriptor number
    uint32_t events_;
    const Callback callback_;
  };

  Poller();

  // Touches nothing that entries do, so it needs no lock that guards them. Duration::max() is for ever.
  // Returns whether anything is ready, its own timer included.
  bool wait(Duration timeout);
  bool wait_until(Instant deadline, Instant now);
  // The same, but once it sleeps only wake() ends it early. So a sender has nobody to wake.
  bool nap_until(Instant deadline, Instant now);
  // The last wait's deadline no longer makes `descriptor` readable.
  void disarm();
  // Runs the callbacks for the last wait, which saw every entry that was ready.
  void dispatch();

  // Readable while any entry is ready, for a thread that waits on several pollers.
  int descriptor() const { return epoll_.get(); }

  // Ends the current wait, or else the next. Safe from any thread.
  void wake();

 private:
  bool gather(int milliseconds);
  void arm(Duration delay);  // 0 disarms it

  const Fd epoll_;
  const Fd bell_;
  const Fd timer_;
  Instant armed_for_;
  const OwningProcess process_;
  std::atomic<bool> woken_ = false;
  std::vector<Entry*> entries_;  // by descriptor
  uint32_t serials_ = 0;
  std::atomic<size_t> watched_ = 0;
  std::vector<epoll_event> events_;
  size_t ready_ = 0;
  Entry bell_entry_;
  Entry timer_entry_;
};

// The cores that this process may run on.
unsigned usable_cores();

}  // namespace tenure::net
