// A worker's links for data to one device: the trunk, which is stripe 0, and those that join it while there
// is much to move.
//
// A stripe that breaks with a request unanswered takes the trunk with it, and the trunk takes every stripe.
// The device drains them all before it admits the next trunk. So an answer on any newer link settles them
// all.
#pragma once

#include "core/runtime/channel.h"

namespace tenure::worker {

class Stripes {
 public:
  // `on_ready` runs when a stripe can take requests.
  Stripes(Runtime& runtime, const Endpoint& endpoint, const Credential& credential,
          Runtime::Callback on_ready);

  Channel& trunk() { return trunk_; }
  Features features() const { return trunk_.features(); }
  size_t backlog() const { return trunk_.backlog(); }
  // REQUIRES: it is the trunk, is ready, or has a request unanswered.
  Channel& operator[](size_t stripe) { return stripe == 0 ? trunk_ : *others_[stripe - 1].channel; }
  bool is_ready(size_t stripe) const {
    return trunk_.is_open() && (stripe == 0 || others_[stripe - 1].state == State::kReady);
  }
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

  void open(Stripe& stripe);
  void probe(Channel& channel, Channel::Handler handler);
  void look_for_idle();

  Channel trunk_;
  std::array<Stripe, kMaxStripes> others_;
  const Runtime::Callback on_ready_;
  Runtime::Callback on_break_;
  Instant refused_until_ = Instant::min();
  std::optional<Runtime::Timer> next_look_;
};

}  // namespace tenure::worker
