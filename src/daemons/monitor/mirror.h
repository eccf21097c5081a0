// How a daemon's loop shows its state to the HTTP thread without ever waiting for it.
#pragma once

#include "core/base/mutex.h"
#include "daemons/monitor/web_server.h"

namespace tenure::monitor {

template <typename State>
class Mirror {
 public:
  // Calls `update` on the loop every `period`. A turn that finds a reader at work is skipped.
  Mirror(Runtime& loop, Duration period, std::function<void(State&)> update)
      : loop_(loop), period_(period), update_(std::move(update)) {
    turn();
  }

  State get() const {
    const MutexLock lock(mutex_);
    return state_;
  }

  // Adds /healthz, which says whether the loop turns, and /readyz. `obstacle` is empty if it is ready.
  Routes with_probes(Routes routes, std::function<std::string(const State&)> obstacle) const {
    routes["/healthz"] = instant([this] { return probe(""); });
    routes["/readyz"] = instant([this, obstacle = std::move(obstacle)] { return probe(obstacle(get())); });
    return routes;
  }

 private:
  static constexpr Duration kStuck = 10s;

  void turn() {
    timer_ = loop_.after(period_, [this] { turn(); });
    turned_ = Instant::clock::now();
    if (!mutex_.try_lock()) return;
    const MutexLock lock(mutex_, std::adopt_lock);
    update_(state_);
  }

  Page probe(const std::string& obstacle) const {
    if (Instant::clock::now() - turned_.load() > kStuck) {
      return error_page(kUnavailable, "the daemon has been stuck for 10 s; check its disk, or restart it");
    }
    return obstacle.empty() ? Page{"ok\n"} : error_page(kUnavailable, obstacle);
  }

  Runtime& loop_;
  const Duration period_;
  const std::function<void(State&)> update_;
  Runtime::Timer timer_;
  std::atomic<Instant> turned_;
  mutable Mutex mutex_;
  State state_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::monitor
