// A worker's links for data to one device. Stripe 0 is the claims' link while there is little to move, and
// otherwise the trunk, which more stripes may join.
//
// Data never takes both, and moves from one to the other by three answers in a row:
//  1. On the old link. All that was sent there has then landed, or never will.
//  2. On the new one. A device that is put back to before those stores cannot keep that link.
//  3. On the old one again, so it had not been put back yet. And of two copies of this process, only one
//     can get this answer, so the other is not left using the old link.
//
// A stripe that breaks with a request unanswered takes the trunk with it, and the trunk takes every stripe.
// The device drains them all before it admits the next trunk. So an answer on any newer link settles them
// all.
#pragma once

#include "control/offers/table_session.h"

namespace tenure::worker {

class Stripes {
 public:
  // `on_ready` runs when a stripe can take requests.
  // `on_obstacle` hears why a step of a move went unanswered.
  Stripes(offers::TableSession& session, Runtime::Callback on_ready, Channel::Handler on_obstacle);

  Channel& trunk() { return trunk_; }
  size_t backlog() const { return first_->backlog(); }
  // REQUIRES: it is stripe 0, is ready, or has a request unanswered.
  Channel& operator[](size_t stripe) { return stripe == 0 ? *first_ : *others_[stripe - 1].channel; }
  bool is_ready(size_t stripe) const {
    return first_->is_open() && (stripe == 0 || others_[stripe - 1].state == State::kReady);
  }

  bool is_on_trunk() const { return first_ == &trunk_; }
  // Whether such an access may be sent now. A light one is small, and has little ahead of it.
  bool take(bool is_light) const {
    return steps_left_ == 0 && (is_on_trunk() || (is_light && claims_take()));
  }
  // Goes towards that, until `on_ready` or `on_obstacle` runs. REQUIRES: not take(is_light).
  void make_way(bool is_light);
  // Begins to move back, if the device allows it. REQUIRES: no stripe has a request unanswered.
  void leave_trunk();
  // As Channel::shut. Every access may then be sent, to hear of it.
  void shut(Status status, FenceCause cause);

  // Opens so many beside the trunk, or as many as the device allows, and returns how many those are. One that
  // then goes unused is closed.
  size_t want(size_t count);

  // The trunk has closed.
  void on_break(Runtime::Callback callback) { on_break_ = std::move(callback); }

 private:
  enum class State : uint8_t { kClosed, kOpening, kReady };
  struct Stripe {
    std::unique_ptr<Channel> channel;
    State state = State::kClosed;
    uint64_t sent_by_last_look = 0;
    unsigned idle_looks = 0;
  };

  static constexpr unsigned kSteps = 3;

  bool claims_take() const { return claims_.is_open() && claims_.features().has(Feature::kSmallAccesses); }
  Channel& other() { return is_on_trunk() ? claims_ : trunk_; }
  void step();
  void open(Stripe& stripe);
  void probe(Channel& channel, Channel::Handler handler);
  void look_for_idle();

  const Range anything_;
  Channel& claims_;
  Channel trunk_;
  Channel* first_ = &claims_;
  unsigned steps_left_ = 0;  // of a move
  bool stepping_ = false;
  std::array<Stripe, kMaxStripes> others_;
  const Runtime::Callback on_ready_;
  const Channel::Handler on_obstacle_;
  Runtime::Callback on_break_;
  Instant refused_until_ = Instant::min();
  std::optional<Runtime::Timer> next_look_;
};

}  // namespace tenure::worker
