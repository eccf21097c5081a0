#include "client/worker/bulk_channel.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// A store of megabytes may queue behind other hosts' stores, with nothing wrong.
constexpr Duration kPatience = 3s;
constexpr uint64_t kShortRoom = 8 << 20;
constexpr uint64_t kLongRoom = 8 * kPieceBytes;
// Less is cheaper to copy than to lend.
constexpr uint64_t kLeastLent = 16 << 10;
constexpr uint64_t kMostBacklog = 256 << 10;

uint64_t room_for(const Range& range) { return std::max(range.length, kShortRoom / kMaxBatch); }

}  // namespace

BulkChannel::BulkChannel(Runtime& runtime, const Endpoint& endpoint, const Credential& credential,
                         Channel& claims)
    : runtime_(runtime), trunk_(runtime, endpoint, credential.for_purpose(Purpose::kBulk), kPatience) {
  claims.pair_with(trunk_);
  trunk_.on_opening([this] { serve(); });
}

// While no link is open, one request is enough to dial, and to learn why that fails.
bool BulkChannel::has_room(const Sender& sender) const {
  if (is_set()) return false;
  if (flights_.empty()) return true;
  return trunk_.is_open() &&
         (sender.is_long() ? long_.under_way < kLongRoom : short_.under_way < kShortRoom) &&
         (sender.size() < kLeastLent || trunk_.backlog() < kMostBacklog);
}

bool BulkChannel::may_send(const Sender& sender) const {
  return (sender.is_long() ? long_ : short_).line.empty() && has_room(sender);
}

void BulkChannel::join_line(Sender& sender) {
  if (may_send(sender)) set(runtime_, runtime_.now());
  Sender::Line& line = queue_of(sender).line;
  const auto is_younger = [&sender](const auto& other) { return other->rank_ > sender.rank_; };
  const auto next = sender.rank_ == 0 ? line.end() : std::ranges::find_if(line, is_younger);
  if (sender.rank_ == 0) sender.rank_ = ++arrivals_;
  sender.place_ = line.insert(next, sender.shared_from_this());
}

void BulkChannel::leave_line(Sender& sender) {
  if (const auto place = std::exchange(sender.place_, std::nullopt)) queue_of(sender).line.erase(*place);
}

void BulkChannel::ring() {
  stored_this_turn_ = 0;
  serve();
}

void BulkChannel::serve() {
  const auto is_ready = [this](const Queue& queue) {
    return !queue.line.empty() && has_room(*queue.line.front());
  };
  while (is_ready(short_) || is_ready(long_)) {
    long_went_last_ = is_ready(long_) && !(long_went_last_ && is_ready(short_));
    const std::shared_ptr<Sender> first = (long_went_last_ ? long_ : short_).line.front();
    first->take_turn();
  }
}

void BulkChannel::send(Sender& sender, uint64_t piece, Op op, const Range& range, Loan loan) {
  if (sender.rank_ == 0) sender.rank_ = ++arrivals_;
  ++requests_sent_;
  changes_sent_ += static_cast<uint64_t>(op == Op::kStore);
  queue_of(sender).under_way += room_for(range);
  flights_.push_back({sender.shared_from_this(), piece, range});
  const auto handler = [this](const ReplyView& reply) { hear(reply); };
  if (range.length < kLeastLent && loan.body.size() <= 1)
    return trunk_.send(op, bytes_of(range), loan.body.empty() ? ByteView() : loan.body[0], handler);
  loan.lender = &sender;
  trunk_.lend(op, bytes_of(range), std::move(loan), handler);
  // The worker's other calls wait while the loop's thread sends, so it sends about one piece in each turn.
  if (op == Op::kStore) stored_this_turn_ += range.length;
  if (stored_this_turn_ >= kPieceBytes) set(runtime_, runtime_.now());
}

void BulkChannel::hear(const ReplyView& reply) {
  const Flight flight = std::move(flights_.front());
  flights_.pop_front();
  queue_of(*flight.sender).under_way -= room_for(flight.range);
  // After a break nothing goes until all whom it hit are back in line.
  trunk_.is_open() ? void(data_moved_at_ = runtime_.now()) : set(runtime_, runtime_.now());
  flight.sender->hear(flight.piece, reply);
  serve();
}

void BulkChannel::revoke(const Sender& sender) { trunk_.revoke(&sender); }

void BulkChannel::shut(Status status, FenceCause cause) {
  trunk_.shut(status, cause);
  unset();
  serve();
}

}  // namespace tenure::worker
