#include "core/runtime/overdue.h"

#include <algorithm>

namespace tenure {
namespace {

// A reply is late once it has taken this many times as long as any recent one.
constexpr int kMargin = 3;
constexpr Duration kPeriod = 500ms;
// Past this, all of a congested pool's devices are late, and every insert tries several.
constexpr Duration kMostExcused = 5s;
// This process may have been the one that was held up. The runtime reads its links before the second look.
constexpr Duration kSecondLook = 1ms;

}  // namespace

void OverdueDetector::expect() {
  if (state_ != State::kIdle) return;
  state_ = State::kWaiting;
  since_ = runtime_.now();
  set(runtime_, due());
}

void OverdueDetector::hear(Duration queued) {
  const Instant now = runtime_.now();
  if (now >= period_ends_) {
    longest_ = {Duration(), longest_[0], longest_[1]};
    queued_ = {Duration(), queued_[0], queued_[1]};
    period_ends_ = now + kPeriod;
  }
  if (std::exchange(measures_, true)) longest_[0] = std::max(longest_[0], now - since_);
  queued_[0] = std::max(queued_[0], queued);
  since_ = now;
  if (std::exchange(state_, State::kWaiting) != State::kWaiting) set(runtime_, due());
}

void OverdueDetector::stop() {
  state_ = State::kIdle;
  unset();
}

Instant OverdueDetector::due() const {
  if (period_ends_ == Instant()) return since_ + kMostWait;  // nothing has been measured
  return since_ + std::clamp(kMargin * std::max(longest_[0], longest_[1]), kLeastWait, kMostWait);
}

std::optional<Duration> OverdueDetector::longest() const {
  if (period_ends_ == Instant() || runtime_.now() > period_ends_ + 2 * kPeriod) return std::nullopt;
  return std::max(longest_[0], longest_[1]);
}

Duration OverdueDetector::queue_time() const { return longest() ? std::max(queued_[0], queued_[1]) : 0s; }

Duration OverdueDetector::excused() const { return std::min(kMargin * congestion_(), kMostExcused); }

void OverdueDetector::ring() {
  if (const Instant limit = std::max(due(), since_ + excused()); runtime_.now() < limit)
    return set(runtime_, limit);
  if (std::exchange(state_, State::kLate) == State::kWaiting)
    return set(runtime_, runtime_.now() + kSecondLook);
  state_ = State::kOverdue;
  on_overdue_();
}

}  // namespace tenure
