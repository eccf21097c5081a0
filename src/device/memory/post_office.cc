#include "device/memory/post_office.h"

namespace tenure::device {
namespace {

using Part = Delivery::Part;

constexpr size_t kMostRangesInShort = 256;
// A pass has its receiver's box above the two bits that mark it, and above that a number.
constexpr unsigned kBoxShift = 2;
constexpr unsigned kNumberShift = kBoxShift + 16;
constexpr size_t kHeaders = sizeof(ReplyHeader) + sizeof(Delivery);

Owner owner_of(const Caller& worker) { return Owner::holder(worker.head, worker.incarnation, worker.slot); }

// Returns the room for what it encloses.
std::span<std::byte> begin_part(ReplyBuffer& reply, Delivery label, Part part, ByteView note, size_t enclosed,
                                DeviceTime now) {
  label.part = part;
  label.enclosed = enclosed;
  const auto size = static_cast<uint32_t>(sizeof label + note.size() + enclosed);
  Answer frame(reply.prepare(sizeof(ReplyHeader) + size));
  frame.append(ReplyHeader{.size = size, .status = Status::kRung, .now = now});
  frame.append(label);
  std::ranges::copy(note, frame.extend(note.size()).begin());
  return frame.extend(enclosed);
}

void send_part(ReplyBuffer& reply, const Delivery& label, Part part, ByteView note, DeviceTime now,
               ByteView enclosed = {}) {
  std::ranges::copy(enclosed, begin_part(reply, label, part, note, enclosed.size(), now).begin());
  reply.commit(kHeaders + note.size() + enclosed.size());
}

}  // namespace

LetterBox::LetterBox(const Session& session, std::function<void()> wake)
    : session_(session), wake_(std::move(wake)) {
  session_.post_office->open(*this);
}

LetterBox::~LetterBox() { session_.post_office->close(*this); }

DeviceTime LetterBox::deliver(Lane lane, ReplyBuffer& reply, DeviceTime now) {
  return session_.post_office->deliver(*this, lane, reply, now);
}

void PostOffice::open(LetterBox& box) {
  const MutexLock lock(mutex_);
  by_session_[box.session_.serial] = &box;
}

void PostOffice::close(LetterBox& box) {
  const MutexLock lock(mutex_);
  stop_listening(box);
  by_session_.erase(box.session_.serial);
}

LetterBox* PostOffice::box_of(const Session& session) const {
  const auto found = by_session_.find(session.serial);
  return found == by_session_.end() ? nullptr : found->second;
}

GateVerdict PostOffice::judge(const Session& session) const {
  const GateVerdict verdict = gate_.check(session, Op::kLetter);
  const bool is_member = session.post_office != nullptr && members_.has(Caller::of(session.identity));
  return verdict.status != Status::kOk || is_member ? verdict : GateVerdict{Status::kDenied};
}

GateVerdict PostOffice::run(const Call& call, const Session& session, Op op, ByteView payload) {
  // Also for a host that is no longer a member, which needs to know that its letters have ended.
  const Status listened = op == Op::kListen ? listen(session, read_as<BoxNumber>(payload)) : Status::kOk;
  const Lanes::Section section(lanes_, call.lane, Lanes::Concern::kEveryone);
  GateVerdict verdict = judge(session);
  log::Record record = call.record(op, Status::kOk);
  if (op == Op::kLetter) record.after = Owner::offeree(read_as<Letter>(payload).to.head, {});
  const MutexLock lock(mutex_);
  if (verdict.status == Status::kOk) {
    if (op == Op::kRecall) recall(session, read_as<uint64_t>(payload));
    verdict.status = op == Op::kLetter ? post(session, payload, call.now, record) : listened;
  }
  record.result = verdict.status;
  const DeviceTime stamp = staging_.note(call, record);
  if (op == Op::kLetter && verdict.status == Status::kOk)
    listening_.at(read_as<Letter>(payload).to)->waiting_.back()->logged_at = stamp;
  return verdict;
}

Status PostOffice::listen(const Session& session, BoxNumber number) {
  if (const Status status = gate_.check(session, Op::kListen).status; status != Status::kOk) return status;
  // A user of 0.5.1 would report clears and deletes that miss the newer values. Its keeper can go on
  // answering.
  if (number != kKeepersBox && !session.features.has(Feature::kAskedClears)) return Status::kBadRequest;
  const bool is_member = members_.has(Caller::of(session.identity));
  {
    const MutexLock lock(mutex_);
    LetterBox* const box = box_of(session);
    if (box == nullptr) return Status::kDenied;
    const BoxAddress address{session.identity.head, number};
    if (const auto earlier = listening_.find(address); earlier != listening_.end()) {
      if (earlier->second->session_.serial > session.serial) return Status::kReplaced;
      stop_listening(*earlier->second);
    }
    stop_listening(*box);
    box->number_ = number;
    listening_[address] = box;
    if (number == kKeepersBox && is_member)
      cache_area_.enrol(Caller::of(session.identity), session.features.has(Feature::kAskedClears));
  }
  lanes_.drain(Lanes::Concern::kEveryone);  // a piece may be being read
  return is_member ? Status::kOk : Status::kDenied;
}

Status PostOffice::post(const Session& session, ByteView payload, DeviceTime now, log::Record& record) {
  const auto letter = read_as<Letter>(payload);
  LetterBox* const from = box_of(session);
  if (from == nullptr || !from->number_) return Status::kReplaced;
  const BoxAddress sender{session.identity.head, *from->number_};
  if (from->sent_.contains(letter.number)) return Status::kBadRequest;
  const auto found = listening_.find(letter.to);
  if (found == listening_.end() || judge(found->second->session_).status != Status::kOk)
    return Status::kMismatch;
  LetterBox& to = *found->second;
  record.after = owner_of(Caller::of(to.session_.identity));
  const size_t cost = sizeof(Waiting) + payload.size();
  const size_t& spent = bytes_from_[raw(sender.head)];
  if (spent + cost > kMostBytesEach) end_stalled_letters_of(sender.head, now);
  const bool is_modest = bytes_between_[{sender.head, letter.to.head}] < kModestBytes;
  if (std::max(to.waiting_from_[sender.head], from->ended_.size()) >= kMostWaiting ||
      spent + cost > (is_modest ? 2 : 1) * kMostBytesEach) {
    if (payload.size() > sizeof letter + letter.note_bytes) note_loss(to, letter.ticket, sender);
    return Status::kNoMemory;
  }

  ++to.waiting_from_[sender.head];
  if (to.waiting_.empty() && to.passes_.empty()) to.moved_at_ = now;
  payload = payload.subspan(sizeof letter);
  Waiting& waiting = *to.waiting_.emplace_back(
      std::make_shared<Waiting>(Waiting{.sender = session,
                                        .label = {.ticket = letter.ticket, .from = sender},
                                        .number = letter.number,
                                        .note = copy_of(payload.first(letter.note_bytes)),
                                        .ranges = read_all<Range>(payload.subspan(letter.note_bytes)),
                                        .cost = cost}));
  bytes_from_[raw(sender.head)] += cost;
  bytes_between_[{sender.head, letter.to.head}] += cost;
  for (const Range& range : waiting.ranges) waiting.label.enclosed += range.length;
  record.length = waiting.label.enclosed;
  if (!waiting.ranges.empty()) {
    waiting.tells_end = from;
    from->sent_[letter.number] = &waiting;
  }
  note_news(to);
  return Status::kOk;
}

void PostOffice::recall(const Session& session, uint64_t number) {
  LetterBox* const box = box_of(session);
  if (box == nullptr) return;
  if (const auto passed = box->passes_.extract(number)) {
    refund(*box, *passed.mapped());
    cut(*passed.mapped());
  } else if (box->sent_.contains(number)) {
    cut(*box->sent_[number]);
  }
}

DeviceTime PostOffice::deliver(LetterBox& box, Lane lane, ReplyBuffer& reply, DeviceTime now) {
  staging_.await_room(lane, kMostRangesInShort);
  const Lanes::Section section(lanes_, lane, Lanes::Concern::kEveryone);
  Held letter;
  {
    const MutexLock lock(mutex_);
    box.moved_at_ = now;
    letter = tell(box, reply, now);
    note_news(box);
    if (!letter) return now;
    ++letter->readers;
  }
  const Call receiver{lane, Caller::of(box.session_.identity), now};
  const Call sender = senders_call(receiver, *letter);
  const uint64_t size = letter->label.enclosed;
  Answer bytes(begin_part(reply, letter->label, Part::kBytes, letter->note, size, now));
  const bool is_whole = std::ranges::all_of(letter->ranges, [&](const Range& range) {
    return table_.load(sender, range, bytes.extend(range.length)) == Status::kOk;
  });
  end_reading(*letter, true);
  if (!is_whole) {
    send_part(reply, letter->label, Part::kCutShort, letter->note, now);
    return now;
  }
  reply.commit(kHeaders + letter->note.size() + size);
  // The bytes cross the receiver's link alone.
  return latency_.charge(receiver, Op::kLoad, bytes_of_all(letter->ranges), size);
}

PostOffice::Held PostOffice::tell(LetterBox& box, ReplyBuffer& reply, DeviceTime now) {
  if (!box.ended_.empty()) {
    const size_t count = std::min(box.ended_.size(), kMostWaiting);
    send_part(reply, {}, Part::kEnded, bytes_of_all(std::span(box.ended_).last(count)), now);
    box.ended_.resize(box.ended_.size() - count);
    return nullptr;
  }
  if (judge(box.session_).status != Status::kOk) {
    end_letters(box);
    box.lost_.clear();
  }
  if (box.waiting_.empty()) {
    if (box.lost_.empty()) return nullptr;
    const auto lost = box.lost_.extract(box.lost_.begin());
    send_part(reply, {.ticket = lost.key(), .from = lost.mapped()}, Part::kCutShort, {}, now);
    return nullptr;
  }
  Held letter = std::move(box.waiting_.front());
  box.waiting_.pop_front();
  if (letter->ranges.empty() || letter->cut) {
    send_part(reply, letter->label, letter->cut ? Part::kCutShort : Part::kNote, letter->note, now);
    refund(box, *letter);
    return nullptr;
  }
  if (letter->note.size() + letter->label.enclosed <= kShortLetterBytes &&
      letter->ranges.size() <= kMostRangesInShort) {
    refund(box, *letter);
    return letter;
  }
  // By the clock, so that the next server gives out no pass again.
  last_pass_ = std::max<uint64_t>(last_pass_ + 1, now.time_since_epoch() / 1us);
  const Word pass(last_pass_ << kNumberShift | uint64_t{raw(box.number_.value_or(kKeepersBox))} << kBoxShift |
                  3);
  std::vector<Range> ranges = letter->ranges;
  for (Range& range : ranges) range.expect = pass;
  send_part(reply, letter->label, Part::kPass, letter->note, now, bytes_of_all(ranges));
  box.passes_[pass.bits()] = std::move(letter);
  return nullptr;
}

Status PostOffice::collect(const Call& receiver, const Range& range, Load load) {
  std::optional<Status> status;
  if (const Held letter = letter_of(receiver, range.expect)) {
    lanes_.widen(receiver.lane, Lanes::concern_of(letter->label.from.head));
    const auto enclosure = std::ranges::find_if(letter->ranges, [&range](const Range& whole) {
      return range.address >= whole.address && range.address + range.length <= whole.address + whole.length;
    });
    const Call sender = senders_call(receiver, *letter);
    if (enclosure != letter->ranges.end())
      status = load(sender, {range.address, range.length, enclosure->expect});
    // The log has why the sender was turned away. That is nothing for the receiver to act on.
    const bool ends = sender.standing != Status::kOk || status == Status::kNotOwner;
    end_reading(*letter, ends);
    if (status) return ends ? Status::kMismatch : *status;
  }
  staging_.note(receiver, receiver.record(Op::kLoad, Status::kMismatch, raw(range.address), range.length));
  return Status::kMismatch;
}

PostOffice::Held PostOffice::letter_of(const Call& receiver, Word pass) {
  const MutexLock lock(mutex_);
  const auto listener =
      listening_.find({receiver.caller.head, static_cast<BoxNumber>(pass.bits() >> kBoxShift)});
  if (listener == listening_.end()) return nullptr;
  LetterBox& box = *listener->second;
  const auto found = box.passes_.find(pass.bits());
  if (found == box.passes_.end() || receiver.caller.role != Role::kWorker ||
      receiver.caller.slot != box.session_.identity.slot) {
    return nullptr;
  }
  // If both are live, they are one worker.
  if (judge(box.session_).status != Status::kOk) cut(*found->second);
  if (found->second->cut) return nullptr;
  box.moved_at_ = receiver.now;
  ++found->second->readers;
  return found->second;
}

Call PostOffice::senders_call(const Call& receiver, const Waiting& letter) const {
  return {.lane = receiver.lane,
          .caller = Caller::of(letter.sender.identity),
          .now = std::max(receiver.now, letter.logged_at + 1ns),
          .standing = judge(letter.sender).status,
          .receiver = owner_of(receiver.caller)};
}

void PostOffice::end_reading(Waiting& letter, bool ends) {
  const MutexLock lock(mutex_);
  --letter.readers;
  if (ends || letter.cut) cut(letter);
}

void PostOffice::tend(DeviceTime now) {
  if (now < tended_at_ + 1s) return;
  tended_at_ = now;
  const MutexLock lock(mutex_);
  for (const auto& [serial, box] : by_session_) {
    if (now >= box->moved_at_ + kLettersLapseAfter) end_letters(*box);
  }
}

// Or receivers that are paused would use up the allowance that the sender needs for the others.
void PostOffice::end_stalled_letters_of(Head sender, DeviceTime now) {
  if (now < searched_at_[raw(sender)] + kStalledAfter / 10) return;
  searched_at_[raw(sender)] = now;
  for (const auto& [serial, box] : by_session_) {
    if (now >= box->moved_at_ + kStalledAfter) end_letters(*box, sender);
  }
}

void PostOffice::stop_listening(LetterBox& box) {
  if (const auto number = std::exchange(box.number_, std::nullopt))
    listening_.erase({box.session_.identity.head, *number});
  for (const auto& [number, letter] : std::exchange(box.sent_, {})) {
    letter->tells_end = nullptr;
    cut(*letter);
  }
  end_letters(box);
}

void PostOffice::end_letters(LetterBox& box, std::optional<Head> sender) {
  const auto ends = [&](const Held& letter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (sender && letter->label.from.head != sender) return false;
    refund(box, *letter);
    cut(*letter);
    return true;
  };
  std::erase_if(box.waiting_, [&](const Held& letter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (!ends(letter)) return false;
    if (!letter->ranges.empty()) note_loss(box, letter->label.ticket, letter->label.from);
    return true;
  });
  std::erase_if(box.passes_,
                [&](const auto& pass) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return ends(pass.second); });
  note_news(box);
}

void PostOffice::refund(LetterBox& box, const Waiting& letter) {
  const Head sender = letter.label.from.head;
  bytes_from_[raw(sender)] -= letter.cost;
  bytes_between_[{sender, box.session_.identity.head}] -= letter.cost;
  --box.waiting_from_[sender];
}

// So that its receiver asks again, and does not take the sender for silent.
void PostOffice::note_loss(LetterBox& box, uint64_t ticket, BoxAddress sender) {
  if (!box.number_ || box.lost_.size() == kMostWaiting) return;
  box.lost_[ticket] = sender;
  note_news(box);
}

void PostOffice::cut(Waiting& letter) {
  letter.cut = true;
  if (letter.readers > 0 || letter.tells_end == nullptr) return;
  LetterBox& sender = *std::exchange(letter.tells_end, nullptr);
  sender.sent_.erase(letter.number);
  sender.ended_.push_back(letter.number);
  note_news(sender);
}

void PostOffice::note_news(LetterBox& box) {
  const bool has_news = !box.waiting_.empty() || !box.ended_.empty() || !box.lost_.empty();
  if (!box.has_news_.exchange(has_news) && has_news) box.wake_();
}

}  // namespace tenure::device
