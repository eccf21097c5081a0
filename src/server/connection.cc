#include "server/connection.h"

#include "server/server.h"

namespace tenure::server {
namespace {

// One connection's share of a round.
constexpr unsigned kRoundRequests = 256;
constexpr size_t kRoundBytes = 16 << 10;

// Past either of these, its requests wait.
constexpr size_t kBacklogBytes = 64 << 10;
constexpr size_t kBacklogHolds = 256;

// Replies that fall due this close together leave at the later time, if that saves a write to a socket.
constexpr Duration kSocketGrain = 16us;

// A request or reply of up to this size needs no loan. The largest batch of CASes is one.
constexpr size_t kSmallBytes = 100 << 10;
static_assert(sizeof(RequestHeader) + kMaxBatch * sizeof(Cas) <= kSmallBytes);
// What a loan includes for the backlog and for encrypted records.
constexpr size_t kLoanSlack = 512 << 10;
// A connection that moves less than this from one review to the next is stuck.
constexpr uint64_t kLeastProgress = 64 << 10;

// The size of a request or of its reply, whichever is larger, as far as that can be told yet.
size_t largest_part(const net::Frame<RequestHeader>& frame) {
  if (frame.header.op != Op::kLoad || frame.header.size > kSmallBytes) return frame.header.size;
  uint64_t reply = 0;
  for (size_t i = 0; i < frame.payload.size() / sizeof(Range); ++i) {
    reply += std::min<uint64_t>(read_as<Range>(frame.payload, i).length, kMaxAccessBytes);
  }
  return std::min<uint64_t>(reply, kMaxAccessBytes);
}

}  // namespace

bool Connection::backed_up() const {
  return pipe_->output().size() >= kBacklogBytes || holds_.size() >= kBacklogHolds;
}

// REQUIRES: it is not backed up, so that the buffers hold nothing large unless this request is funded.
bool Connection::fund(const net::Frame<RequestHeader>& frame) {
  if (funding_ == Funding::kNotAsked) {
    const size_t bytes = largest_part(frame);
    if (bytes <= kSmallBytes) return true;
    if (bytes > loan_covers_ || loan_.wanted()) borrow(bytes);
    funding_ = Funding::kAsked;
  }
  if (loan_.waiting()) return false;
  funding_ = Funding::kFunded;
  return true;
}

void Connection::borrow(size_t frame_bytes) {
  pipe_->trim();
  loan_covers_ = frame_bytes;
  loan_reviewed_ = false;
  loan_.replace(frame_bytes == 0 ? 0 : 2 * frame_bytes + kLoanSlack);
}

bool Connection::review_memory() {
  const uint64_t moved = pipe_->progress() - std::exchange(progress_reviewed_, pipe_->progress());
  const bool in_use = funding_ != Funding::kNotAsked || pipe_->output().size() > kSmallBytes;
  if (!in_use) {
    if (moved == 0 || loan_.wanted()) borrow(0);
    return true;
  }
  if (!std::exchange(loan_reviewed_, loan_.held()) || moved >= kLeastProgress || !loan_.wanted()) return true;
  pipe_->fail();
  return false;
}

void Connection::receive() {
  if (!wants_input() || !fund(net::first_frame<RequestHeader>(pipe_->input().view()))) return;
  if (!pipe_->readable()) return;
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
    if (!request_waits_ || had_share || backed_up() || !fund(frame)) return;

    // Funding may have moved the input.
    const ByteView payload = input.view().subspan(sizeof frame.header, frame.header.size);
    const size_t before = output.size();
    const DeviceTime due = backend.execute(lane, session_, frame.header.op, payload, *this, now);
    funding_ = Funding::kNotAsked;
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
  if (request_waits_ && !blocked()) return DeviceTime::min();
  return holds_.empty() ? DeviceTime::max() : holds_.front().due;
}

bool Connection::finished() const {
  if (pipe_->broken()) return true;
  return (refused_ || pipe_->ended()) && !request_waits_ && pipe_->output().empty() && !pipe_->stuck();
}

}  // namespace tenure::server
