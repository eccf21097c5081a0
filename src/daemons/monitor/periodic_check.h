// Runs the search for leaks now and then, for a manager's metrics.
#pragma once

#include <thread>

#include "core/base/mutex.h"
#include "daemons/monitor/check.h"

namespace tenure::monitor {

class PeriodicLeakCheck {
 public:
  // Starts a search on a thread of its own if one is due. Returns what the last one found, or null.
  std::shared_ptr<const Findings> latest(const cluster::Config& config, const ManagersKey& managers_key);

 private:
  void inspect(const cluster::Config& config, const ManagersKey& key, const std::stop_token& stop);

  Mutex mutex_;
  std::shared_ptr<const Findings> latest_ ABSL_GUARDED_BY(mutex_);
  Instant next_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace tenure::monitor
