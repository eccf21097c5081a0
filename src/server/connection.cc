#include "server/connection.h"

#include "net/frame.h"
#include "server/server.h"

namespace tenure::server {
namespace {

// One connection's share of a round.
constexpr unsigned kRoundRequests = 256;
constexpr size_t kRoundBytes = 16 << 10;

// Past either of these, its requests wait.
constexpr size_t kBacklogBytes = 256 << 10;
constexpr size_t kBacklogHolds = 256;

// Replies that fall due this close together leave at the later time, if that saves a write to a socket.
constexpr Duration kSocketGrain = 16us;

}  // namespace

bool Connection::backed_up() const {
  return pipe_->output().size() >= kBacklogBytes || holds_.size() >= kBacklogHolds;
}

void Connection::receive() {
  if (!wants_input() || !pipe_->readable()) return;
  pipe_->receive(net::first_frame<RequestHeader>(pipe_->input().view()).missing);
  request_waits_ = net::first_frame<RequestHeader>(pipe_->input().view()).missing == 0;
}

void Connection::execute(Backend& backend, device::Lane lane, Tally& tally) {
  if (!request_waits_) return;
  net::Buffer& input = pipe_->input();
  const net::Buffer& output = pipe_->output();
  const DeviceTime now = device_now();
  for (size_t requests = 0, bytes = 0;; ++requests) {
    const auto frame = net::first_frame<RequestHeader>(input.view());
    request_waits_ = frame.whole();
    if (frame.malformed) {
      ++tally.malformed_frames;
      refused_ = true;
      say(Status::kBadRequest, now);
    }
    // A large request waits for a round of its own, so that the replies before it need not wait for it.
    const bool had_share = requests == kRoundRequests || (requests > 0 && bytes + frame.size() > kRoundBytes);
    if (!request_waits_ || had_share || backed_up()) return;

    const size_t before = output.size();
    const DeviceTime due = backend.execute(lane, session_, frame.header.op, frame.payload, *this, now);
    hold(due, output.size() - before);
    bytes += frame.size() + output.size() - before;
    input.consume(frame.size());
    ++tally.requests[raw(frame.header.op)];
  }
}

void Connection::say(Status status, DeviceTime now) {
  pipe_->output().append(bytes_of(ReplyHeader{.status = status, .now = now}));
  hold(now, sizeof(ReplyHeader));
}

void Connection::hold(DeviceTime due, size_t bytes) {
  if (holds_.empty() || due > holds_.back().latest) {
    holds_.push_back({due, pipe_->ring() != nullptr ? due : due + kSocketGrain, 0});
  }
  holds_.back().due = std::max(holds_.back().due, due);
  holds_.back().bytes += bytes;
}

void Connection::transmit() {
  if (!holds_.empty()) {
    const DeviceTime now = device_now();
    auto hold = holds_.begin();
    for (; hold != holds_.end() && hold->due <= now; ++hold) released_ += hold->bytes;
    holds_.erase(holds_.begin(), hold);
  }
  if (released_ > 0 || pipe_->stuck()) released_ -= pipe_->send(released_);
}

void Connection::ring(DeviceTime now) {
  if (!refused_ && !backed_up()) say(Status::kRung, now);
}

DeviceTime Connection::next_work() const {
  if (request_waits_ && !backed_up()) return DeviceTime::min();
  return holds_.empty() ? DeviceTime::max() : holds_.front().due;
}

bool Connection::finished() const {
  if (pipe_->broken()) return true;
  return (refused_ || pipe_->ended()) && !request_waits_ && pipe_->output().empty() && !pipe_->stuck();
}

}  // namespace tenure::server
