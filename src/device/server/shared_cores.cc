#include "device/server/shared_cores.h"

namespace tenure::server {
namespace {

constexpr Duration kTurn = 1ms;  // passing a core on leaves it idle for tens of microseconds

}  // namespace

void SharedCores::Seat::take() {
  if (cores_ == nullptr || (held_ && Instant::clock::now() < turn_ends_)) return;
  const MutexLock lock(cores_->mutex_);
  if (std::exchange(held_, false)) --cores_->held_;
  cores_->line_.push_back(this);
  cores_->grant();
  while (!held_) cores_->mutex_.wait(granted_);
  turn_ends_ = Instant::clock::now() + kTurn;
}

void SharedCores::Seat::leave() {
  if (!std::exchange(held_, false)) return;
  const MutexLock lock(cores_->mutex_);
  --cores_->held_;
  cores_->grant();
}

void SharedCores::grant() {
  for (const unsigned most = std::max(free_(), 1U); !line_.empty() && held_ < most; line_.pop_front()) {
    ++held_;
    line_.front()->held_ = true;
    line_.front()->granted_.notify_one();
  }
  wanted_ = !line_.empty();
}

}  // namespace tenure::server
