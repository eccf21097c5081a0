#include "device/memory/post_office.h"

#include <absl/container/inlined_vector.h>

namespace tenure::device {
namespace {

using Part = Delivery::Part;

constexpr size_t kMostRangesInPiece = 256;
constexpr size_t kHeaders = sizeof(ReplyHeader) + sizeof(Delivery);

Owner owner_of(const Caller& worker) { return Owner::holder(worker.head, worker.incarnation, worker.slot); }

// Returns the room for the part's `size` bytes.
std::span<std::byte> begin_part(ReplyBuffer& reply, Delivery label, Part part, size_t size, DeviceTime now) {
  label.part = part;
  Answer frame(reply.prepare(kHeaders + size));
  frame.append(
      ReplyHeader{.size = static_cast<uint32_t>(sizeof label + size), .status = Status::kRung, .now = now});
  frame.append(label);
  return frame.extend(size);
}

void send_part(ReplyBuffer& reply, const Delivery& label, Part part, ByteView bytes, DeviceTime now) {
  std::ranges::copy(bytes, begin_part(reply, label, part, bytes.size(), now).begin());
  reply.commit(kHeaders + bytes.size());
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
  while (!box.waiting_.empty()) remove(box, box.waiting_.begin());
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
    listening_.at(read_as<Letter>(payload).to)->waiting_.back().logged_at = stamp;
  return verdict;
}

Status PostOffice::listen(const Session& session, BoxNumber number) {
  if (const Status status = gate_.check(session, Op::kListen).status; status != Status::kOk) return status;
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
    if (number == kKeepersBox && is_member) cache_area_.enrol(Caller::of(session.identity));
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
    return Status::kNoMemory;
  }

  ++to.waiting_from_[sender.head];
  if (to.waiting_.empty()) to.moved_at_ = now;
  payload = payload.subspan(sizeof letter);
  Waiting& waiting =
      to.waiting_.emplace_back(Waiting{.sender = session,
                                       .label = {.ticket = letter.ticket, .from = sender},
                                       .number = letter.number,
                                       .note = copy_of(payload.first(letter.note_bytes)),
                                       .ranges = read_all<Range>(payload.subspan(letter.note_bytes))});
  set_cost(to, waiting, cost);
  std::ranges::reverse(waiting.ranges);
  for (const Range& range : waiting.ranges) waiting.label.bytes_to_come += range.length;
  record.length = waiting.label.bytes_to_come;
  if (!waiting.ranges.empty()) {
    waiting.tells_end = from;
    from->sent_[letter.number] = &waiting;
  }
  note_news(to);
  return Status::kOk;
}

void PostOffice::recall(const Session& session, uint64_t number) {
  if (LetterBox* box = box_of(session); box != nullptr && box->sent_.contains(number))
    cut(*box->sent_[number]);
}

DeviceTime PostOffice::deliver(LetterBox& box, Lane lane, ReplyBuffer& reply, DeviceTime now) {
  staging_.await_room(lane, kMostRangesInPiece);
  const Lanes::Section section(lanes_, lane, Lanes::Concern::kEveryone);
  Waiting* letter = nullptr;
  {
    const MutexLock lock(mutex_);
    box.moved_at_ = now;
    letter = tell(box, reply, now);
    note_news(box);
    if (letter == nullptr) return now;
    letter->being_read = true;
  }
  const std::optional<DeviceTime> due =
      send_piece({lane, Caller::of(box.session_.identity), now}, *letter, reply);
  const MutexLock lock(mutex_);
  letter->being_read = false;
  if (!due || letter->cut) cut(*letter);
  if (due && letter->ranges.empty()) remove(box, box.waiting_.begin());
  note_news(box);
  return due.value_or(now);
}

PostOffice::Waiting* PostOffice::tell(LetterBox& box, ReplyBuffer& reply, DeviceTime now) {
  if (!box.ended_.empty()) {
    const size_t count = std::min(box.ended_.size(), kMostWaiting);
    send_part(reply, {}, Part::kEnded, bytes_of_all(std::span(box.ended_).last(count)), now);
    box.ended_.resize(box.ended_.size() - count);
    return nullptr;
  }
  if (judge(box.session_).status != Status::kOk) end_waiting(box);
  if (box.waiting_.empty()) return nullptr;
  Waiting& letter = box.waiting_.front();
  if (!std::exchange(letter.begun, true)) {
    send_part(reply, letter.label, Part::kNote, letter.note, now);
  } else if (letter.cut) {
    letter.label.bytes_to_come = 0;
    send_part(reply, letter.label, Part::kCutShort, {}, now);
  } else {
    return &letter;
  }
  if (letter.label.bytes_to_come == 0) remove(box, box.waiting_.begin());
  return nullptr;
}

std::optional<DeviceTime> PostOffice::send_piece(const Call& receiver, Waiting& letter, ReplyBuffer& reply) {
  absl::InlinedVector<Range, 4> piece;
  uint64_t size = 0;
  while (!letter.ranges.empty() && size < kLetterPieceBytes && piece.size() < kMostRangesInPiece) {
    Range& rest = letter.ranges.back();
    const uint64_t length = std::min(rest.length, kLetterPieceBytes - size);
    piece.push_back({rest.address, length, rest.expect});
    size += length;
    rest = {rest.address + length, rest.length - length, rest.expect};
    if (rest.length == 0) letter.ranges.pop_back();
  }
  letter.label.bytes_to_come -= size;

  const Call sender{.lane = receiver.lane,
                    .caller = Caller::of(letter.sender.identity),
                    .now = std::max(receiver.now, letter.logged_at + 1ns),
                    .standing = judge(letter.sender).status,
                    .receiver = owner_of(receiver.caller)};
  Answer bytes(begin_part(reply, letter.label, Part::kBytes, size, receiver.now));
  for (const Range& range : piece) {
    if (table_.load(sender, range, bytes.extend(range.length)) != Status::kOk) return std::nullopt;
  }
  reply.commit(kHeaders + size);
  // The bytes cross the receiver's link alone.
  return latency_.charge(receiver, Op::kLoad, bytes_of_all(piece), size);
}

void PostOffice::tend(DeviceTime now) {
  if (now < tended_at_ + 1s) return;
  tended_at_ = now;
  const MutexLock lock(mutex_);
  for (const auto& [serial, box] : by_session_) {
    if (now >= box->moved_at_ + kLettersLapseAfter) end_waiting(*box);
  }
}

// Or receivers that are paused would use up the allowance that the sender needs for the others.
void PostOffice::end_stalled_letters_of(Head sender, DeviceTime now) {
  if (now < searched_at_[raw(sender)] + kStalledAfter / 10) return;
  searched_at_[raw(sender)] = now;
  for (const auto& [serial, box] : by_session_) {
    if (now < box->moved_at_ + kStalledAfter) continue;
    for (auto next = box->waiting_.begin(); next != box->waiting_.end();) {
      const auto letter = next++;
      if (letter->label.from.head != sender || letter->being_read) continue;
      if (!letter->begun) {
        remove(*box, letter);
        continue;
      }
      cut(*letter);
      letter->note = Bytes();
      letter->ranges = std::vector<Range>();
      set_cost(*box, *letter, sizeof(Waiting));
    }
    note_news(*box);
  }
}

void PostOffice::set_cost(const LetterBox& box, Waiting& letter, size_t cost) {
  const Head sender = letter.label.from.head;
  for (size_t* sum : {&bytes_from_[raw(sender)], &bytes_between_[{sender, box.session_.identity.head}]})
    *sum = *sum - letter.cost + cost;
  letter.cost = cost;
}

void PostOffice::stop_listening(LetterBox& box) {
  if (const auto number = std::exchange(box.number_, std::nullopt))
    listening_.erase({box.session_.identity.head, *number});
  for (const auto& [number, letter] : std::exchange(box.sent_, {})) {
    letter->tells_end = nullptr;
    cut(*letter);
  }
  end_waiting(box);
}

// One that has begun stays until its receiver has heard that it was cut short.
void PostOffice::end_waiting(LetterBox& box) {
  while (!box.waiting_.empty() && !box.waiting_.back().begun) remove(box, std::prev(box.waiting_.end()));
  if (!box.waiting_.empty()) cut(box.waiting_.front());
}

void PostOffice::remove(LetterBox& box, Place letter) {
  cut(*letter);
  set_cost(box, *letter, 0);
  --box.waiting_from_[letter->label.from.head];
  box.waiting_.erase(letter);
}

void PostOffice::cut(Waiting& letter) {
  letter.cut = true;
  if (letter.being_read || letter.tells_end == nullptr) return;
  LetterBox& sender = *std::exchange(letter.tells_end, nullptr);
  sender.sent_.erase(letter.number);
  sender.ended_.push_back(letter.number);
  note_news(sender);
}

void PostOffice::note_news(LetterBox& box) {
  const bool has_news = !box.waiting_.empty() || !box.ended_.empty();
  if (!box.has_news_.exchange(has_news) && has_news) box.wake_();
}

}  // namespace tenure::device
