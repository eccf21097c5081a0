#include "device/log/syncer.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

namespace tenure::log {
namespace {

// A record that just misses one sync waits for the next, so each may take 0.4 s within kMostLost.
constexpr Duration kInterval = 200ms;
constexpr Duration kSlowSync = (kMostLost - kInterval) / 2;
constexpr Duration kHung = 10s;
constexpr Duration kWarningInterval = 60s;

}  // namespace

Syncer::Syncer(const File& file, const Tip& found, std::atomic<bool>& failing)
    : file_(file),
      failing_(failing),
      committed_{found.through, found.ends},
      synced_(found.synced),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Syncer::committed(const Tip& tip) {
  const MutexLock lock(mutex_);
  committed_ = {tip.through, tip.ends};
  if (!is_due()) return;
  due_.notify_one();
  const Instant now = std::chrono::steady_clock::now();
  due_since_ = std::min(due_since_, now);
  if (now - due_since_ > kHung) failing_ = true;
}

Reach Syncer::synced() const {
  const MutexLock lock(mutex_);
  return synced_;
}

void Syncer::sync() {
  mutex_.lock();
  const Reach goal = committed_;
  mutex_.unlock();
  try {
    file_.sync();
    if (!name_synced_) file_.sync_name();
  } catch (const std::system_error&) {
    failing_ = true;
    throw;
  }
  const MutexLock lock(mutex_);
  name_synced_ = true;
  failing_ = false;
  due_since_ = Instant::max();
  // The other thread may have synced more meanwhile.
  if (std::tie(goal.ends, goal.through) > std::tie(synced_.ends, synced_.through)) synced_ = goal;
}

bool Syncer::is_due() const { return committed_.through - synced_.through >= kInterval; }

bool Syncer::await_due(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] {
    const MutexLock lock(mutex_);
    due_.notify_one();
  });
  const MutexLock lock(mutex_);
  while (!is_due() && !stop.stop_requested()) mutex_.wait(due_);
  return !stop.stop_requested();
}

void Syncer::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "log-sync");
  Instant quiet_until{};
  const auto warn = [&](std::string_view what) {
    const Instant now = std::chrono::steady_clock::now();
    if (now < quiet_until) return;
    quiet_until = now + kWarningInterval;
    spdlog::warn("{}; a power loss now could cost more than the log's last second", what);
  };
  while (await_due(stop)) {
    try {
      const Instant began = std::chrono::steady_clock::now();
      sync();
      const Duration took = std::chrono::steady_clock::now() - began;
      if (took > kSlowSync) warn(fmt::format("syncing the log took {:.1f} s", in_seconds(took)));
    } catch (const std::system_error& error) {
      warn(error.what());
      std::this_thread::sleep_for(kInterval);
    }
  }
}

}  // namespace tenure::log
