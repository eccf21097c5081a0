#include "client/worker/middle/release_queue.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// The most blocks in flight. Within the first, releases keep their order with the requests that follow them.
constexpr uint64_t kWindow = 2 * kMaxClaimBlocks;
constexpr uint64_t kCatchUpWindow = 256;
constexpr size_t kRoomKept = 4096;

}  // namespace

void ReleaseQueue::release(std::span<const TableEntry> entries, Instant deadline, Done<bool> done) {
  if (entries.empty() || session_.lost()) return done(false);
  add(entries);
  // Those at the front time out first, so an outage keeps only the calls that still wait.
  while (!calls_.empty() && calls_.front().call.answered()) calls_.pop_front();
  OpenCall<bool>& call = calls_.emplace_back(added_, std::move(done)).call;
  if (deadline != Instant::max()) call.limit(session_.runtime(), deadline, session_.obstacle());
  send();
}

void ReleaseQueue::release_later(std::span<const TableEntry> entries, Duration hold) {
  if (entries.empty() || session_.lost()) return;
  add(entries);
  if (is_set()) return;
  set(session_.runtime(), session_.runtime().now() + hold);
  session_.claims().before_next_request([this] { send(); });
}

void ReleaseQueue::add(std::span<const TableEntry> entries) {
  entries_.insert(entries_.end(), entries.begin(), entries.end());
  added_ += entries.size();
  session_.prefetch_mine(entries.front().block);  // the answer will clear it, and it is seldom in cache
  placement_.count_release(entries.size());
}

std::span<TableEntry> ReleaseQueue::between(uint64_t first, uint64_t end) {
  return std::span(entries_).subspan(first - discarded_, end - first);
}

void ReleaseQueue::ring() {
  session_.claims().before_next_request(nullptr);
  session_.lost() ? resolve(added_, Status::kFenced) : send();
}

void ReleaseQueue::send() {
  if (session_.lost()) return;
  if (is_set()) session_.claims().before_next_request(nullptr);
  unset();
  catching_up_ |= session_.claims().seems_down();
  if (catching_up_ && sent_ > resolved_) return;
  const uint64_t end = std::min(added_, resolved_ + (catching_up_ ? kCatchUpWindow : kWindow));
  if (end <= sent_) return;
  const std::span<const TableEntry> batch = between(std::exchange(sent_, end), end);
  session_.send_cases(
      batch, Owner(),
      [this, blocks = static_cast<uint32_t>(batch.size()), restarts = restarts_](const ReplyView& reply) {
        if (restarts == restarts_) settle(blocks, reply);
      });
}

// A miss can only mean that an earlier sending of the same CAS won.
void ReleaseQueue::settle(uint32_t blocks, const ReplyView& reply) {
  if (session_.must_resend(reply)) {
    ++restarts_;
    sent_ = resolved_;
    catching_up_ = true;
  } else if (!session_.lost()) {
    resolve(resolved_ + blocks, reply.status);
  }
  if (session_.lost()) return resolve(added_, Status::kFenced);
  if (pending_blocks() == 0) catching_up_ = false;
  if (!is_set() || catching_up_ || !calls_.empty()) send();
}

void ReleaseQueue::resolve(uint64_t end, Status status) {
  if (session_.lost()) ++restarts_;
  // A copy, because whoever hears of them may add more.
  const std::span<TableEntry> batch = between(std::exchange(resolved_, end), end);
  absl::InlinedVector<TableEntry, 16> freed(batch.begin(), batch.end());
  for (TableEntry& entry : freed) entry.word = status == Status::kOk ? entry.word.freed() : entry.word;
  sent_ = std::max(sent_, resolved_);
  if (resolved_ - discarded_ >= pending_blocks()) {
    entries_.erase(entries_.begin(), entries_.end() - static_cast<ptrdiff_t>(pending_blocks()));
    discarded_ = resolved_;
    if (entries_.capacity() > kRoomKept && entries_.size() < entries_.capacity() / 8)
      entries_.shrink_to_fit();
  }
  placement_.pass_on(freed);

  while (!calls_.empty() && calls_.front().end <= end) {
    OpenCall<bool>& call = calls_.front().call;
    if (call.answered()) {
      calls_.pop_front();
    } else if (status == Status::kOk || session_.lost()) {
      call.answer(!session_.lost());
    } else {
      call.answer(unavailable(explain(status)));
    }
  }
}

}  // namespace tenure::worker
