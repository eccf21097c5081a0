#include "client/worker/bulk/stripes.h"

namespace tenure::worker {
namespace {

// A store of megabytes may queue behind other hosts' stores, with nothing wrong.
constexpr Duration kPatience = 3s;
constexpr Duration kPauseAfterRefusal = 1s;
constexpr Duration kLookInterval = 500ms;
constexpr unsigned kMostIdleLooks = 10;

}  // namespace

Stripes::Stripes(offers::TableSession& session, Runtime::Callback on_ready, Channel::Handler on_obstacle)
    : anything_(session.anything()),
      claims_(session.claims()),
      trunk_(session.runtime(), claims_.endpoint(), session.credential().for_purpose(Purpose::kBulk),
             kPatience),
      on_ready_(std::move(on_ready)),
      on_obstacle_(std::move(on_obstacle)) {
  claims_.pair_with(trunk_);
  trunk_.on_opening(on_ready_);
  trunk_.on_break([this] {
    for (const Stripe& stripe : others_) {
      if (stripe.state != State::kClosed) stripe.channel->hang_up();
    }
    on_break_();
  });
}

// With no move under way, the step only opens the claims' link, to learn what the device allows there.
void Stripes::make_way(bool is_light) {
  if (stepping_) return;
  if (steps_left_ == 0 && (!is_light || claims_.is_open())) {
    steps_left_ = kSteps;
    trunk_.connect();
  }
  step();
}

void Stripes::leave_trunk() {
  if (!is_on_trunk() || steps_left_ > 0 || !trunk_.features().has(Feature::kSmallAccesses)) return;
  steps_left_ = kSteps;
  step();
}

void Stripes::step() {
  stepping_ = true;
  probe(steps_left_ == 2 ? other() : *first_, [this](const ReplyView& reply) {
    stepping_ = false;
    if (reply.status != Status::kOk) return on_obstacle_(reply);
    if (steps_left_ == 1) first_ = &other();
    steps_left_ -= std::min(steps_left_, 1U);
    steps_left_ > 0 ? step() : on_ready_();
  });
}

void Stripes::shut(Status status, FenceCause cause) {
  first_ = &trunk_;
  steps_left_ = 0;
  trunk_.shut(status, cause);
}

size_t Stripes::want(size_t count) {
  if (!trunk_.is_open()) return 0;
  const std::span wanted = std::span(others_).first(std::min(count, others_.size()));
  for (Stripe& stripe : wanted) {
    if (stripe.state == State::kClosed && trunk_.runtime().now() >= refused_until_) open(stripe);
  }
  return wanted.size();
}

// A copy of this process could join too. Only one of the two can then get an answer on the trunk.
void Stripes::open(Stripe& stripe) {
  if (!stripe.channel) stripe.channel = trunk_.make_stripe(1 + (&stripe - others_.data()));
  Channel& channel = *stripe.channel;
  stripe.state = State::kOpening;
  channel.on_break([this, &stripe] {
    if (std::exchange(stripe.state, State::kClosed) == State::kReady && stripe.channel->awaits_replies() &&
        trunk_.is_open())
      trunk_.hang_up();
  });
  probe(channel, [this, &stripe](const ReplyView& joined) {
    if (joined.status != Status::kOk) {
      if (!stripe.channel->is_open()) stripe.state = State::kClosed;
      refused_until_ = trunk_.runtime().now() + kPauseAfterRefusal;
      return;
    }
    probe(trunk_, [this, &stripe, link = stripe.channel->links_opened()](const ReplyView& reply) {
      if (reply.status != Status::kOk || !stripe.channel->is_open() || stripe.channel->links_opened() != link)
        return;
      stripe.state = State::kReady;
      on_ready_();
    });
  });
  if (!next_look_) next_look_ = trunk_.runtime().after(kLookInterval, [this] { look_for_idle(); });
}

void Stripes::probe(Channel& channel, Channel::Handler handler) {
  channel.carry(Op::kLoad, bytes_of(anything_), {}, std::move(handler));
}

void Stripes::look_for_idle() {
  bool some_moved = false;
  bool some_are_open = false;
  for (Stripe& stripe : others_) {
    if (stripe.state == State::kClosed) continue;
    const uint64_t sent = stripe.channel->requests_sent();
    const bool moved =
        std::exchange(stripe.sent_by_last_look, sent) != sent || stripe.channel->awaits_replies();
    stripe.idle_looks = moved ? 0 : stripe.idle_looks + 1;
    if (stripe.idle_looks >= kMostIdleLooks) stripe.channel->hang_up();
    some_moved |= moved;
    some_are_open |= stripe.state != State::kClosed;
  }
  // A machine that is put back while it runs keeps the links that have been idle since. The trunk must break
  // then, so that its next greeting shows the stripes' counts.
  if (some_moved && !trunk_.awaits_replies()) probe(trunk_, [](const ReplyView&) {});
  next_look_.reset();
  if (some_are_open) next_look_ = trunk_.runtime().after(kLookInterval, [this] { look_for_idle(); });
}

}  // namespace tenure::worker
