#include "daemons/monitor/periodic_check.h"

#include <spdlog/spdlog.h>

namespace tenure::monitor {
namespace {

constexpr Duration kInterval = 5min;  // since a worker makes no claims while it lists its blocks

}  // namespace

std::shared_ptr<const Findings> PeriodicLeakCheck::latest(const cluster::Config& config,
                                                          const ManagersKey& managers_key) {
  const MutexLock lock(mutex_);
  if (Instant::clock::now() >= next_) {
    next_ = Instant::max();
    thread_ = std::jthread(
        [this, config, managers_key](const std::stop_token& stop) { inspect(config, managers_key, stop); });
  }
  return latest_;
}

void PeriodicLeakCheck::inspect(const cluster::Config& config, const ManagersKey& key,
                                const std::stop_token& stop) {
  std::shared_ptr<const Findings> findings;
  try {
    net::Loop loop;
    findings =
        std::make_shared<Findings>(check(loop, config, control::operator_credential(key), {.stop = stop}));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot look for leaks: {}", error.what());
  }
  const MutexLock lock(mutex_);
  latest_ = std::move(findings);
  next_ = Instant::clock::now() + kInterval;
}

}  // namespace tenure::monitor
