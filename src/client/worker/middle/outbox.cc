#include "client/worker/middle/outbox.h"

#include <algorithm>

#include "core/protocol/fair_records.h"

namespace tenure::worker {
namespace {

constexpr BlockCount kSmallestWindow = 16;
// For this long the worker remembers that it renews, or that it must not.
constexpr Duration kMemory = 1s;

}  // namespace

void Outbox::release(std::span<const TableEntry> entries, Instant deadline, Done<bool> done) {
  if (entries.empty() || session_.lost()) return done(false);
  leaving_.push(entries);
  search_.releasing(entries.size());
  session_.prefetch_mine(entries.front().block);  // the answer will clear it, and it is seldom in cache
  send_and_answer(deadline, std::move(done));
}

void Outbox::flush(Instant deadline, Done<bool> done) {
  if (session_.lost()) return done(false);
  let_leave(held_.size());
  send_and_answer(deadline, std::move(done));
}

bool Outbox::has(absl::FunctionRef<bool(const TableEntry&)> wanted) const {
  return std::ranges::any_of(held_.all(), wanted) || std::ranges::any_of(leaving_.all(), wanted);
}

void Outbox::for_each(absl::FunctionRef<void(const TableEntry&)> visit) const {
  for (const EntryQueue* queue : {&held_, &leaving_}) std::ranges::for_each(queue->all(), visit);
}

void Outbox::for_each_to_be_freed(absl::FunctionRef<void(const TableEntry&)> visit) const {
  for (const auto entries : {held().first(spare()), leaving_.all()}) std::ranges::for_each(entries, visit);
}

void Outbox::send_and_answer(Instant deadline, Done<bool> done) {
  // Those at the front time out first, so an outage keeps only the calls that still wait.
  while (!calls_.empty() && calls_.front().call.answered()) calls_.pop_front();
  OpenCall<bool>& call = calls_.emplace_back(resolved_ + leaving_.size(), std::move(done)).call;
  if (deadline != Instant::max()) call.limit(session_.runtime(), deadline, session_.obstacle());
  fill_window();
}

void Outbox::hold(std::span<const TableEntry> entries) {
  if (session_.lost()) return;
  const auto is_asked_for = [this](const TableEntry& entry) { return search_.avoids(entry.block); };
  std::vector<TableEntry> others;
  if (std::ranges::any_of(entries, is_asked_for)) {
    std::vector<TableEntry> asked_for;
    std::ranges::partition_copy(entries, std::back_inserter(asked_for), std::back_inserter(others),
                                is_asked_for);
    release(asked_for, Instant::max(), [](const Result<bool>&) {});
    if (others.empty()) return;
    entries = others;
  }
  if (held_.size() == 0) {
    session_.claims().before_next_request([this] {
      if (!session_.lost() && let_held_ride()) fill_window();
    });
  }
  held_.push(entries);
  young_ += entries.size();
}

void Outbox::vacate(Block first, BlockCount blocks, Instant until) {
  std::vector<PoolBlock> mine;
  session_.for_each_mine(raw(first), std::min(raw(first) + blocks, session_.layout().blocks),
                         [&](Block block) { mine.push_back(session_.pool_block(block)); });
  if (mine.empty()) return;
  search_.avoid(mine, until);
  if (has([this](const TableEntry& entry) { return search_.avoids(entry.block); })) send();
}

void Outbox::let_leave(BlockCount blocks) {
  leaving_.push(held_.pop(blocks));
  search_.releasing(blocks);
}

// A request is about to leave. True if the held blocks are to go with it.
bool Outbox::let_held_ride() {
  if (spare() == 0 || session_.runtime().now() <= renewed_at_ + kMemory) return false;
  let_leave(spare());
  return true;
}

BlockCount Outbox::send(BlockCount most) {
  const BlockCount blocks = std::min(most, session_.lost() ? held_.size() : spare());
  let_leave(blocks);
  session_.lost() ? resolve(leaving_.size(), Status::kFenced) : fill_window();
  return blocks;
}

void Outbox::send_aged() {
  const BlockCount young = std::exchange(young_, 0);
  send(search_.is_tight() ? beyond(held_.size(), young) : held_.size());
}

std::shared_ptr<Earmark> Outbox::earmark(BlockCount most, Instant until) {
  std::erase_if(earmarks_, [](const std::weak_ptr<Earmark>& each) { return each.expired(); });
  auto made = std::make_shared<Earmark>(most, until, beyond(held_.size() + coming_, earmarked()));
  earmarks_.push_back(made);
  return made;
}

BlockCount Outbox::earmarked() const {
  BlockCount blocks = 0;
  for (const std::weak_ptr<Earmark>& each : earmarks_) {
    const std::shared_ptr<Earmark> mark = each.lock();
    if (mark && session_.runtime().now() < mark->until) blocks += std::min(mark->most, mark->blocks.load());
  }
  return blocks;
}

BlockCount Outbox::renewable(BlockCount blocks, bool contiguous) const {
  if (held_.size() == 0 || !may_renew()) return 0;
  const std::span<const TableEntry> oldest = held_.all().first(std::min(blocks, spare()));
  const auto apart = [](const TableEntry& one, const TableEntry& next) {
    return one.block + 1 != next.block;
  };
  const bool fits =
      !contiguous || (oldest.size() == blocks && std::ranges::adjacent_find(oldest, apart) == oldest.end());
  return fits ? oldest.size() : 0;
}

Entries Outbox::take(BlockCount blocks) {
  if (blocks > 0) expect_renewal();
  const std::span<const TableEntry> oldest = held_.pop(blocks);
  return {oldest.begin(), oldest.end()};
}

void Outbox::stop_renewing() { frees_until_ = session_.runtime().now() + kMemory; }

void Outbox::fill_window() {
  if (session_.claims().seems_down()) window_ = kSmallestWindow;
  if (std::min(leaving_.size(), window_) <= in_flight_) return;
  // The channel must not call back from inside this request, or a later batch would go ahead of this one.
  session_.claims().before_next_request(nullptr);
  let_held_ride();
  const BlockCount end = std::min(leaving_.size(), window_);
  const uint64_t first = resolved_ + in_flight_;
  const std::span<const TableEntry> batch = leaving_.all().first(end).subspan(std::exchange(in_flight_, end));
  session_.send_cases(batch, Owner(),
                      [this, first, blocks = static_cast<uint32_t>(batch.size()),
                       restarts = restarts_](const ReplyView& reply) {
                        // It speaks only for its own batch. Unless that is the oldest, it counts as lost.
                        if (restarts == restarts_) settle(blocks, first == resolved_ ? reply : ReplyView());
                      });
}

// A miss can only mean that an earlier sending of the same CAS won.
void Outbox::settle(uint32_t blocks, const ReplyView& reply) {
  if (session_.must_resend(reply)) {
    ++restarts_;
    in_flight_ = 0;
    window_ = kSmallestWindow;
  } else if (!session_.lost()) {
    window_ = std::min(2 * window_, kLargestWindow);
    resolve(blocks, reply.status);
  }
  session_.lost() ? resolve(leaving_.size(), Status::kFenced) : fill_window();
}

void Outbox::resolve(BlockCount blocks, Status status) {
  if (session_.lost()) ++restarts_;
  // A copy, because whoever hears of them may add more.
  const std::span<const TableEntry> batch = leaving_.pop(blocks);
  absl::InlinedVector<TableEntry, 16> freed(batch.begin(), batch.end());
  in_flight_ -= std::min(in_flight_, blocks);
  resolved_ += blocks;
  for (TableEntry& entry : freed) {
    session_.set_mine(entry.block, false);
    entry.word = entry.word.freed();
  }
  if (status == Status::kOk) search_.freed(freed);

  for (const uint64_t end = resolved_; !calls_.empty() && calls_.front().end <= end;) {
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
