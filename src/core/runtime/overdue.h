// Notices that a device is late with a reply, judged by how long its recent replies took, and by the
// congestion.
//
// The alarm comes within milliseconds, and so may be false. Use it to choose among devices, never to decide
// an answer.
#pragma once

#include "core/runtime/runtime.h"

namespace tenure {

class OverdueDetector final : private Runtime::Alarm {
 public:
  static constexpr Duration kLeastWait = 3ms;
  static constexpr Duration kMostWait = 50ms;

  // `on_overdue` runs from a timer.
  OverdueDetector(Runtime& runtime, Runtime::Callback on_overdue)
      : runtime_(runtime), on_overdue_(std::move(on_overdue)) {}

  // `congestion` tells a wait that is not this device's own doing.
  void allow_for(std::function<Duration()> congestion) { congestion_ = std::move(congestion); }

  // A request is waiting for its reply. Further calls change nothing until `stop`.
  void expect();
  // The device has sent a reply, to a request that spent that long in its queue.
  void hear(Duration queued = {});
  // The link has broken, so the present wait says nothing about how slow it is.
  void disregard() { measures_ = false; }
  // No request is waiting any more.
  void stop();

  bool overdue() const { return state_ == State::kOverdue; }
  Instant heard_at() const { return since_; }  // valid while a reply is being handled
  std::optional<Duration> longest() const;     // of about the last second's waits, if there were any
  Duration queue_time() const;                 // the longest of the same
  Duration present() const { return state_ == State::kIdle ? Duration() : runtime_.now() - since_; }
  Duration lasting() const { return std::min(longest_[1], longest_[2]); }  // one long wait is chance
  // However slow the device itself has been, a longer wait than this is overdue.
  Duration most_wait() const { return std::max(kMostWait, excused()); }

 private:
  enum class State : uint8_t { kIdle, kWaiting, kLate, kOverdue };

  void ring() override;
  Instant due() const;  // by its own waits
  Duration excused() const;

  Runtime& runtime_;
  const Runtime::Callback on_overdue_;
  std::function<Duration()> congestion_ = [this] { return lasting(); };
  State state_ = State::kIdle;
  Instant since_;                      // when the wait for the next reply began
  std::array<Duration, 3> longest_{};  // the longest waits of this period and of the two before
  std::array<Duration, 3> queued_{};   // and their longest queue times
  Instant period_ends_;
  bool measures_ = true;  // the present wait
};

}  // namespace tenure
