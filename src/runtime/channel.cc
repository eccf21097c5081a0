#include "runtime/channel.h"

#include <algorithm>

namespace tenure {
namespace {

// Quiet is counted in ticks, not on the clock: a process that was itself paused must not blame the device.
constexpr Duration kTick = 50ms;
constexpr Duration kLongestBackoff = 100ms;
// A failure before an idle spell says nothing about the device now.
constexpr Duration kFailureMemory = 1s;

}  // namespace

Channel::Channel(Runtime& runtime, Endpoint endpoint, const Credential& credential, Duration patience)
    : runtime_(runtime), endpoint_(std::move(endpoint)), credential_(credential), patience_(patience) {}

void Channel::send(Op op, ByteView first, ByteView second, Handler handler) {
  waiting_.push_back(std::move(handler));
  ++requests_sent_;
  if (state_ == State::kOpen) {
    link_->send(op, first, second);
  } else {
    append(unsent_.emplace_back(op, copy_of(first)).second, second);
  }
  if (state_ == State::kIdle) {
    state_ = State::kDialling;
    if (runtime_.now() - failed_at_ > kFailureMemory) failures_ = 0;
    const Duration backoff = std::min<Duration>(kLongestBackoff, 1ms * ((1 << std::min(failures_, 8U)) - 1));
    dial_timer_ = runtime_.after(shut_ ? 0s : backoff, [this] { dial(); });
  }
  if (!std::exchange(watching_, true)) {
    at_last_tick_ = progress();
    watch_timer_ = runtime_.after(kTick, [this] { watch(); });
  }
}

Future<Reply> Channel::call(Op op, ByteView first, ByteView second) {
  Future<Reply> future(runtime_);
  send(op, first, second, [set = future.setter()](const ReplyView& reply) {
    set({reply.status, reply.cause, reply.now, copy_of(reply.payload)});
  });
  return future;
}

Future<Reply> Channel::load(Address address, uint64_t length) {
  return call(Op::kLoad, bytes_of(Range{address, length}));
}

Future<Reply> Channel::store(Address address, ByteView bytes) {
  return call(Op::kStore, bytes_of(Range{address, bytes.size()}), bytes);
}

Future<Reply> Channel::cas(Address address, uint64_t expect, uint64_t desired) {
  return call(Op::kCas, bytes_of(Cas{address, expect, desired}));
}

void Channel::shut(Status status, FenceCause cause) {
  shut_.emplace(status, cause);
  on_close(status, cause);
}

void Channel::dial() {
  if (shut_) return on_close(shut_->first, shut_->second);
  quiet_ = {};
  link_ = runtime_.dial(endpoint_, credential_, *this);
}

void Channel::watch() {
  const Progress before = std::exchange(at_last_tick_, progress());
  const Progress& now = at_last_tick_;
  // New requests fill the socket's buffer whether or not the device lives, so their bytes prove nothing.
  const bool moved =
      now.replies != before.replies || (now.link != before.link && now.requests == before.requests);
  quiet_ = moved || !before.waiting || !link_ ? 0s : quiet_ + kTick;
  if (quiet_ >= patience_ && !link_->looking_up()) on_close(Status::kBroken, FenceCause::kNone);
  watching_ = !waiting_.empty() || moved;
  if (watching_) watch_timer_ = runtime_.after(kTick, [this] { watch(); });
}

void Channel::on_open(const DeviceInfo& device) {
  state_ = State::kOpen;
  device_ = device;
  failures_ = 0;
  quiet_ = {};
  ++links_opened_;
  for (const auto& [op, payload] : std::exchange(unsent_, {})) link_->send(op, payload, {});
}

void Channel::on_reply(const ReplyView& reply) {
  if (reply.status == Status::kRung) {
    at_last_tick_.link = progress().link;  // a ring does not show that requests get through
    if (on_ring_) on_ring_();
    return;
  }
  if (waiting_.empty() || reply.status == Status::kReplaced) {
    return on_close(Status::kBroken, FenceCause::kNone);
  }
  ++replies_;
  quiet_ = {};
  device_time_ = reply.now;
  const Handler handler = std::move(waiting_.front());
  waiting_.pop_front();
  handler(reply);
}

void Channel::on_close(Status status, FenceCause cause) {
  link_.reset();
  dial_timer_ = {};
  if (std::exchange(state_, State::kIdle) == State::kOpen && on_break_) on_break_();
  quiet_ = {};
  if (!waiting_.empty()) ++failures_;
  failed_at_ = runtime_.now();
  unsent_.clear();
  for (const Handler& handler : std::exchange(waiting_, {})) handler({status, cause, device_time_});
}

}  // namespace tenure
