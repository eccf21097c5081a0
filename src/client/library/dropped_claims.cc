#include "client/library/dropped_claims.h"

namespace tenure::library {
namespace {

constexpr size_t kMostKept = 1024;
constexpr size_t kPrefetched = 8;

}  // namespace

DroppedClaims::Duty DroppedClaims::add(worker::Holding* holding) {
  const MutexLock lock(mutex_);
  dropped_.push_back(holding);
  any_.store(true, std::memory_order_relaxed);
  dropped_lately_ = true;
  if (!std::exchange(watched_, true)) return Duty::kWakeBackground;
  return dropped_.size() >= kMostKept ? Duty::kRelease : Duty::kNone;
}

void DroppedClaims::release_all() {
  {
    const MutexLock lock(mutex_);
    std::swap(dropped_, taken_);
    any_.store(false, std::memory_order_relaxed);
  }
  for (size_t index = 0; index < taken_.size(); ++index) {
    if (index + kPrefetched < taken_.size()) __builtin_prefetch(&taken_[index + kPrefetched]->tenancy);
    core_.release_later(worker::Handle::adopt(taken_[index]));
  }
  taken_.clear();
  core_.ledger().trim();
}

bool DroppedClaims::send() {
  bool again = false;
  {
    const MutexLock lock(mutex_);
    again = watched_ = std::exchange(dropped_lately_, false);
  }
  release();
  core_.send_releases();
  return again;
}

}  // namespace tenure::library
