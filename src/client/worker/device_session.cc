#include "client/worker/device_session.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// A store of megabytes may queue behind other hosts' stores, with nothing wrong.
constexpr Duration kBulkPatience = 3s;

}  // namespace

DeviceSession::DeviceSession(Runtime& runtime, const Ticket& ticket)
    : credential_(ticket.credential.value()),  // NOLINT(bugprone-unchecked-optional-access)
      layout_(ticket.blocks),
      first_block_(ticket.first_block),
      claims_(runtime, ticket.endpoint, credential_.for_purpose(Purpose::kClaims)),
      bulk_(runtime, ticket.endpoint, credential_.for_purpose(Purpose::kBulk), kBulkPatience),
      mine_(ticket.blocks / 8 + 1) {}

bool DeviceSession::should_retry(Status status, FenceCause cause) {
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
    case Status::kReplaced:
      obstacle_ = status;
      return !lost();
    default:
      obstacle_ = Status::kBroken;
      return false;
  }
}

void DeviceSession::lose(FenceCause cause) {
  if (!lost()) loss_ = cause;
}

Task<std::optional<Reply>> DeviceSession::ask(Op op, Bytes payload) {
  while (!lost()) {
    Reply reply = co_await claims_.call(op, payload);
    if (!should_retry(reply.status, reply.cause) && !lost()) co_return reply;
  }
  co_return std::nullopt;
}

Task<std::optional<Reply>> DeviceSession::read(std::span<const Range> ranges) {
  std::optional<Reply> reply = co_await ask(Op::kLoad, copy_of(bytes_of_all(ranges)));
  if (reply && !reply->ok()) reply.reset();
  co_return reply;
}

Task<bool> DeviceSession::reachable() {
  const Range anything{layout_.header.start, sizeof(uint64_t)};
  const std::optional<Reply> reply = co_await read(std::span(&anything, 1));
  co_return reply.has_value();
}

void DeviceSession::send_cases(std::span<const TableEntry> entries, Owner next, Channel::Handler handler) {
  if (cas_counts_.sent == 0) mine_.populate();  // or later claims would meet the faults one by one
  cas_counts_.sent += entries.size();
  absl::InlinedVector<Cas, 16> cases;
  cases.reserve(entries.size());
  for (const TableEntry& entry : entries) {
    cases.push_back(
        {layout_.table.at(raw(entry.block)), entry.word.bits(), entry.word.passed_to(next).bits()});
  }
  claims_.send_cases(cases, std::move(handler));
}

bool DeviceSession::must_resend(const ReplyView& reply) {
  if (reply.status == Status::kOk) return false;
  // A refused handshake lists no misses, and says nothing about CASes that went over an earlier link.
  const bool unknown = should_retry(reply.status, reply.cause) || reply.payload.empty();
  return unknown && !lost();
}

void DeviceSession::TableChange::begin(DeviceSession& session, std::span<TableEntry> entries, Owner next) {
  session_ = &session;
  entries_ = entries;
  next_ = next;
  send();
}

void DeviceSession::TableChange::send() {
  session_->send_cases(entries_, next_, [this](const ReplyView& reply) { settle(reply); });
}

void DeviceSession::TableChange::settle(const ReplyView& reply) {
  if (session_->must_resend(reply)) {
    resent_ = true;
    return send();
  }
  std::vector<Miss> misses;
  const bool outcome_matters = reply.status == Status::kOk || !session_->lost();
  for (Miss miss : read_all<Miss>(outcome_matters ? reply.payload : ByteView())) {
    const Word expected = entries_[miss.index].word;
    if (miss.status == reply.status) miss.seen = expected.bits();  // the device did not look
    // Two managers that offer one block to one head write the same word, so a first sending that sees its own
    // word has lost to a rival.
    const bool won_earlier = resent_ && Word(miss.seen) == expected.passed_to(next_);
    if (!won_earlier) misses.push_back(miss);
  }
  for (TableEntry& entry : entries_) entry.word = entry.word.passed_to(next_);
  for (const Miss& miss : misses) entries_[miss.index].word = Word(miss.seen);
  session_->cas_counts_.missed += misses.size();
  finished(std::move(misses));
}

DeviceSession::AwaitedChange::AwaitedChange(DeviceSession& session, std::span<TableEntry> entries, Owner next)
    : sent_(!session.lost() && !entries.empty()) {
  if (sent_) begin(session, entries, next);
}

void DeviceSession::AwaitedChange::finished(std::vector<Miss> misses) {
  misses_ = std::move(misses);
  waiter_.resume();
}

}  // namespace tenure::worker
