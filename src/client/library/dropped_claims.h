// Where a Claim's destructor leaves its holding, so that it need not wait for the engine's lock. Whoever next
// has that lock releases them.
#pragma once

#include <atomic>

#include "client/worker/worker_core.h"
#include "core/base/mutex.h"

namespace tenure::library {

class DroppedClaims {
 public:
  // What the thread that dropped a claim must now do.
  enum class Duty : uint8_t { kNone, kWakeBackground, kRelease };

  explicit DroppedClaims(worker::WorkerCore& core) : core_(core) {}
  DroppedClaims(const DroppedClaims&) = delete;
  DroppedClaims& operator=(const DroppedClaims&) = delete;
  ~DroppedClaims() { release(); }

  // Takes over a detached Handle. Any thread may call it.
  Duty add(worker::Holding* holding);

  // These three REQUIRE the engine's lock.
  // Passes them to the core, which sends them with its next request.
  void release() {
    if (any_.load(std::memory_order_relaxed)) release_all();
  }
  // For the background thread: sends them now. True if it should come again soon, since more are likely; if
  // not, the next drop wakes it.
  bool send();
  Duration hold() const { return core_.release_hold(); }

 private:
  void release_all();

  worker::WorkerCore& core_;
  std::vector<worker::Holding*> taken_;  // only its room is kept

  alignas(64) Mutex mutex_;
  std::vector<worker::Holding*> dropped_ ABSL_GUARDED_BY(mutex_);
  bool dropped_lately_ ABSL_GUARDED_BY(mutex_) = false;
  bool watched_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<bool> any_ = false;
};

}  // namespace tenure::library
