#include "client/worker/device_session.h"

namespace tenure::worker {

DeviceSession::DeviceSession(Runtime& runtime, const Ticket& ticket)
    : TableSession(runtime, ticket), bulk_(*this), mine_(ticket.blocks / 8 + sizeof(uint64_t)) {
  claims().on_break([this] { bear_witness(); });
  bulk_.links().on_break([this] { bear_witness(); });
}

// The device may have been put back to before this worker's last change, which nobody else can tell it. An
// idle worker would leave what it had released owned, and what it had written stale for its siblings.
void DeviceSession::bear_witness() {
  const uint64_t changes = claims().changes_sent() + bulk_.changes_sent();
  if (std::exchange(changes_witnessed_, changes) == changes) return;
  witness_timer_ = runtime().after(0s, [this] { witnessing_ = reachable().in_background(); });
}

void DeviceSession::send_cases(std::span<const TableEntry> entries, Owner next, Channel::Handler handler) {
  if (cas_counts_.sent == 0) mine_.populate();  // or later claims would meet the faults one by one
  cas_counts_.sent += entries.size();
  absl::InlinedVector<Cas, 16> cases;
  cases.reserve(entries.size());
  for (const TableEntry& entry : entries) {
    cases.push_back(
        {layout().table.at(raw(entry.block)), entry.word.bits(), entry.word.passed_to(next).bits()});
  }
  claims().send_cases(cases, std::move(handler));
}

bool DeviceSession::must_resend(const ReplyView& reply) {
  if (reply.status == Status::kOk) return false;
  // A refused handshake lists no misses, and says nothing about CASes that went over an earlier link.
  const bool unknown = should_retry(reply.status, reply.cause) || reply.payload.empty();
  return unknown && !lost();
}

DeviceSession::AwaitedChange::AwaitedChange(DeviceSession& session, std::span<TableEntry> entries, Owner next)
    : session_(session), entries_(session.lost() ? entries.first(0) : entries), next_(next) {
  if (!entries_.empty()) send();
}

void DeviceSession::AwaitedChange::send() {
  session_.send_cases(entries_, next_, [this](const ReplyView& reply) { settle(reply); });
}

void DeviceSession::AwaitedChange::settle(const ReplyView& reply) {
  if (session_.must_resend(reply)) {
    resent_ = true;
    return send();
  }
  const bool outcome_matters = reply.status == Status::kOk || !session_.lost();
  for (Miss miss : read_all<Miss>(outcome_matters ? reply.payload : ByteView())) {
    const Word expected = entries_[miss.index].word;
    if (miss.status == reply.status) miss.seen = expected.bits();  // the device did not look
    // Two managers that offer one block to one head write the same word, so a first sending that sees its own
    // word has lost to a rival.
    const bool won_earlier = resent_ && Word(miss.seen) == expected.passed_to(next_);
    if (!won_earlier) misses_.push_back(miss);
  }
  for (TableEntry& entry : entries_) entry.word = entry.word.passed_to(next_);
  for (const Miss& miss : misses_) entries_[miss.index].word = Word(miss.seen);
  session_.cas_counts_.missed += misses_.size();
  waiter_.resume();
}

}  // namespace tenure::worker
