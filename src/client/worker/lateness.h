// The worker's one rule for when a device is late, and so is used last. journal/one-rule-for-lateness.md has
// the rules that lost.
//
//  1. A wait that most of the devices in use share, or two prompt ones, is congestion. It makes none of them
//     late, since to leave one for another would only add work.
//  2. A device is late once a reply is overdue, both for that device and for the congestion. One that refuses
//     connections is late before any more victims are chosen.
//  3. While another device is prompt, it stays late until it answers with no stall. One stall may be
//     chance, but after two it must do so for a while. Any answer will do if an insert would otherwise be
//     refused.
//  4. A stall is an overdue wait that the device's queue time does not explain, or three times that for any
//     cause. So one that is merely crowded keeps its part of the load, and one that keeps pausing does not.
#pragma once

#include "control/offers/table_session.h"

namespace tenure::worker {

// Late is not full: for this long, a device's silence is no ground for a refusal.
inline constexpr Duration kShortStall = 500ms;

class Lateness {
 public:
  // All of the worker's devices.
  class Peers {
   public:
    virtual ~Peers() = default;
    virtual Duration congestion() const = 0;
    virtual bool has_prompt_device() const = 0;
    virtual void lateness_changed() = 0;
  };

  explicit Lateness(offers::TableSession& session) : session_(session) {}

  // REQUIRES: they last until the session is lost.
  void judge_among(Peers& peers);

  void begin();                                                        // unless it is late already
  bool late() const { return late_.load(std::memory_order_relaxed); }  // any thread may ask
  Duration late_for() const { return late() ? session_.runtime().now() - since_ : 0s; }
  bool was_late_since(Instant time) const { return late() || since_ >= time; }
  // One that keeps stalling stays late, though each of its silences may be short.
  bool may_answer(Duration patience) const {
    return late_for() < patience || session_.claims().waits().present() < patience;
  }
  // No other device will do. If it is late, it is asked at once, and its next answer ends that.
  void need();

 private:
  void probe();
  void judge(Duration trip, Duration queued, bool dialled);
  void end();

  offers::TableSession& session_;
  Peers* peers_ = nullptr;
  std::atomic<bool> late_ = false;
  Instant since_ = Instant::min();
  Instant stalled_at_ = Instant::min();
  Instant doubted_until_ = Instant::min();
  bool needed_ = false;
  bool is_judged_ = false;          // since it became late
  std::optional<Duration> unsure_;  // the last probe's wait, which may have been only the way
  std::optional<Runtime::Timer> next_probe_;
};

}  // namespace tenure::worker
