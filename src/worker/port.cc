#include "worker/port.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// A store of megabytes may queue behind other hosts' stores, with nothing wrong.
constexpr Duration kBulkPatience = 3s;

}  // namespace

Port::Port(Runtime& runtime, const Ticket& ticket)
    : credential_(ticket.credential.value()),  // NOLINT(bugprone-unchecked-optional-access)
      layout_(ticket.blocks),
      first_block_(ticket.first_block),
      claims_(runtime, ticket.endpoint, credential_.for_purpose(Purpose::kClaims)),
      bulk_(runtime, ticket.endpoint, credential_.for_purpose(Purpose::kBulk), kBulkPatience),
      mine_(ticket.blocks / 8 + 1) {}

bool Port::should_retry(Status status, FenceCause cause) {
  switch (status) {
    case Status::kFenced:
      lose(cause);
      return false;
    case Status::kWrongDevice:
      lose(FenceCause::kDeviceLost);
      return false;
    case Status::kBadKey:
      if (cause == FenceCause::kKeyRevoked) lose(cause);
      [[fallthrough]];
    // None of these proves a fence, and giving up a live tenancy would leak its blocks.
    case Status::kBroken:
    case Status::kBadVersion:
    case Status::kNotReady:
      obstacle_ = status;
      return !lost();
    default:
      obstacle_ = Status::kBroken;
      return false;
  }
}

void Port::lose(FenceCause cause) {
  if (!lost()) loss_ = cause;
}

Task<std::optional<Reply>> Port::ask(Op op, Bytes payload) {
  while (!lost()) {
    Reply reply = co_await claims_.call(op, payload);
    if (!should_retry(reply.status, reply.cause) && !lost()) co_return reply;
  }
  co_return std::nullopt;
}

Task<std::optional<Reply>> Port::read(std::span<const Range> ranges) {
  std::optional<Reply> reply = co_await ask(Op::kLoad, copy_of(bytes_of_all(ranges)));
  if (reply && !reply->ok()) reply.reset();
  co_return reply;
}

Task<bool> Port::reachable() {
  const Range anything{layout_.header.start, sizeof(uint64_t)};
  const std::optional<Reply> reply = co_await read(std::span(&anything, 1));
  co_return reply.has_value();
}

Port::Pass::Pass(Port& port, std::span<Entry> entries, Owner next)
    : port_(port), entries_(entries), next_(next) {
  if (port_.lost()) return;
  if (port_.cas_counts_.sent == 0) {
    port_.mine_.populate();  // or later claims would meet the faults one by one
  }
  port_.cas_counts_.sent += entries_.size();
  for (uint32_t first = 0; first < entries_.size(); first += kMaxBatch) {
    ++unanswered_;
    send(first);
  }
}

void Port::Pass::send(uint32_t first) {
  port_.batch_.clear();
  for (const Entry& entry : entries_.subspan(first, std::min<size_t>(kMaxBatch, entries_.size() - first))) {
    port_.batch_.push_back(
        {port_.layout_.table.at(raw(entry.block)), entry.word.bits(), entry.word.passed_to(next_).bits()});
  }
  port_.claims_.send(Op::kCas, bytes_of_all(port_.batch_), {},
                     [this, first](const ReplyView& reply) { settle(first, reply); });
}

void Port::Pass::settle(uint32_t first, const ReplyView& reply) {
  if (reply.status != Status::kOk) {
    if (port_.should_retry(reply.status, reply.cause)) {
      resent_ = true;
      return send(first);
    }
    const size_t end = port_.lost() ? first : std::min<size_t>(first + kMaxBatch, entries_.size());
    for (uint32_t index = first; index < end; ++index) {
      misses_.push_back({index, reply.status, {}, entries_[index].word.bits()});
    }
  }
  for (Miss miss : read_all<Miss>(reply.payload)) {
    miss.index += first;
    // Two managers that offer one block to one head write the same word.
    const bool won_earlier = resent_ && Word(miss.seen) == entries_[miss.index].word.passed_to(next_);
    if (!won_earlier) misses_.push_back(miss);
  }
  if (--unanswered_ == 0) waiter_.resume();
}

std::vector<Miss> Port::Pass::await_resume() {
  port_.cas_counts_.missed += misses_.size();
  std::ranges::sort(misses_, {}, &Miss::index);
  auto miss = misses_.begin();
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    Word& word = entries_[index].word;
    word = miss != misses_.end() && miss->index == index ? Word(miss++->seen) : word.passed_to(next_);
  }
  return std::move(misses_);
}

}  // namespace tenure::worker
