#include "core/runtime/overdue.h"

#include <algorithm>

namespace tenure {
namespace {

// A reply is late once it has taken this many times as long as any recent one.
constexpr int kMargin = 3;
constexpr Duration kPeriod = 500ms;
// This process may have been the one that was held up. The runtime reads its links before the second look.
constexpr Duration kSecondLook = 1ms;

}  // namespace

void OverdueDetector::expect() {
  if (state_ != State::kIdle) return;
  state_ = State::kWaiting;
  since_ = runtime_.now();
  set(runtime_, due());
}

void OverdueDetector::hear() {
  const Instant now = runtime_.now();
  if (now >= period_ends_) {
    longest_ = {Duration(), longest_[0], longest_[1]};
    period_ends_ = now + kPeriod;
  }
  if (std::exchange(measures_, true)) longest_[0] = std::max(longest_[0], now - since_);
  since_ = now;
  if (std::exchange(state_, State::kWaiting) != State::kWaiting) set(runtime_, due());
}

void OverdueDetector::stop() {
  state_ = State::kIdle;
  unset();
}

Instant OverdueDetector::due() const {
  if (period_ends_ == Instant()) return since_ + kMostWait;  // nothing has been measured
  // One long wait is chance. A link that is slow period after period is congested, and alarms would add to
  // that.
  const Duration most = std::clamp(kMargin * std::min(longest_[1], longest_[2]), kMostWait, kPeriod);
  return since_ + std::clamp(kMargin * std::max(longest_[0], longest_[1]), kLeastWait, most);
}

void OverdueDetector::ring() {
  if (runtime_.now() < due()) return set(runtime_, due());
  if (std::exchange(state_, State::kLate) == State::kWaiting)
    return set(runtime_, runtime_.now() + kSecondLook);
  state_ = State::kOverdue;
  on_overdue_();
}

}  // namespace tenure
