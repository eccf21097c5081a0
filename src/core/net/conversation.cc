#include "core/net/conversation.h"

#include "core/net/frame.h"

namespace tenure::net {
namespace {

constexpr size_t kTurnBytes = 260 << 10;
constexpr size_t kLeastPart = 2 << 10;  // on average; each costs a record or a system call

bool is_worth_lending(size_t bytes, size_t parts) {
  return bytes >= std::max(Conversation::kLarge, parts * kLeastPart);
}

}  // namespace

template <typename Span>
void Conversation::Lent<Span>::advance(size_t bytes) {
  left -= bytes;
  for (; next < parts.size() && parts[next].size() <= bytes; ++next) bytes -= parts[next].size();
  if (left > 0) parts[next] = parts[next].subspan(bytes);
  if (left == 0 && on_moved) on_moved();
}

Conversation::Conversation(std::unique_ptr<Pipe> pipe)
    : pipe_(std::move(pipe)), packs_(packs(*pipe_)), pads_(pipe_->is_sound_ring()) {}

void Conversation::send(Op op, ByteView first, ByteView second) {
  const std::optional<Bytes> packed =
      packs_ && op == Op::kCas && second.empty() ? pack_cases(first) : std::nullopt;
  if (packed) first = *packed;
  const RequestHeader header{
      .size = static_cast<uint32_t>(first.size() + second.size()), .op = op, .packed = packed.has_value()};
  ByteQueue& output = pipe_->output();
  for (const ByteView part : {bytes_of(header), first}) output.append(part);
  second.size() >= kLarge&& bodies_.empty() ? pipe_->send_through(second) : output.append(second);
  ++requests_;
}

void Conversation::send_direct(Op op, ByteView payload) {
  const RequestHeader header{.size = static_cast<uint32_t>(payload.size()), .op = op, .packed = kDirect};
  for (const ByteView part : {bytes_of(header), payload}) pipe_->output().append(part);
  ++requests_;
}

void Conversation::lend(Op op, ByteView first, Loan loan) {
  if (const size_t size = size_of_all(loan.place); is_worth_lending(size, loan.place.size())) {
    places_.push_back({loan.lender, std::move(loan.place), loan.on_moved, size, requests_});
    places_.back().advance(0);  // past empty parts
  }
  ++requests_;
  const size_t size = size_of_all(loan.body);
  ByteQueue& output = pipe_->output();
  RequestHeader header{static_cast<uint32_t>(first.size() + size), op};
  const bool is_lent = is_worth_lending(size, loan.body.size());
  ByteView padding;
  if (is_lent && pads_) {
    auto* const largest = std::ranges::max_element(loan.body, {}, &ByteView::size);
    const size_t before =
        backlog() + sizeof header + first.size() + size_of_all(std::span(loan.body.data(), largest));
    padding = pad(header, pipe_->ring()->written() + before, reinterpret_cast<uintptr_t>(largest->data()));
  }
  for (const ByteView part : {bytes_of(header), padding, first}) output.append(part);
  if (is_lent) {
    const size_t position = output.size() - std::exchange(output_before_, output.size());
    bodies_.push_back({loan.lender, std::move(loan.body), std::move(loan.on_moved), size, position});
    lent_bytes_ += size;
    return;
  }
  for (const ByteView part : loan.body) output.append(part);
  if (!loan.body.empty() && loan.on_moved) loan.on_moved();
}

void Conversation::revoke(const void* lender) {
  const auto use_stand_in = [this](auto& lent) {
    lent.parts = {lent.stand_in};
    lent.next = 0;
    lent.lender = this;
    lent.on_moved = nullptr;
  };
  for (auto& body : bodies_) {
    if (body.lender != lender) continue;
    body.stand_in.reserve(body.left);
    for (const ByteView part : body.rest()) append(body.stand_in, part);
    use_stand_in(body);
  }
  if (placing_ && places_.front().lender == lender) {
    places_.front().stand_in.resize(places_.front().left);
    use_stand_in(places_.front());
  }
  std::erase_if(places_, [lender](const auto& place) { return place.lender == lender; });
}

void Conversation::write() {
  if (bodies_.empty()) {
    pipe_->send(pipe_->output().size());
    return;
  }
  auto& body = bodies_.front();
  const size_t taken = pipe_->send(body.position, body.rest());
  const size_t of_output = std::min<size_t>(taken, body.position);
  body.position -= of_output;
  output_before_ -= of_output;
  lent_bytes_ -= taken - of_output;
  body.advance(taken - of_output);
  if (body.left == 0) bodies_.pop_front();
}

void Conversation::begin_reading() {
  turn_ends_at_ = 0;
  if (places_.empty() || pipe_->broken())
    return pipe_->receive(placing_ ? 0 : first_frame<ReplyHeader>(pipe_->input().view()).missing);
  pipe_->fetch_records();
  turn_ends_at_ = pipe_->progress() + kTurnBytes;
}

// Records that have been fetched must all be opened, since the socket will not tell of them again.
bool Conversation::has_turn() const {
  return turn_ends_at_ != 0 && (pipe_->encrypted() || pipe_->progress() < turn_ends_at_);
}

std::optional<ReplyView> Conversation::next_reply() {
  ByteQueue& input = pipe_->input();
  while (!placing_) {
    const auto frame = first_frame<ReplyHeader>(input.view());
    const ReplyHeader& header = frame.header;
    ReplyView reply = ReplyView::of(header, frame.payload);
    const bool has_place = !places_.empty() && places_.front().position == replies_;
    if (has_place && header.size == places_.front().left && header.status == Status::kOk &&
        header.packed == 0) {
      input.consume(frame.start);
      reply.payload = {};
      reply.placed = true;
      placing_ = reply;
    } else if (frame.whole()) {
      unpacked_ = header.packed != 0 ? unpack(frame.payload, kMostPackedReply) : std::nullopt;
      malformed_ = header.packed != 0 && !unpacked_;
      if (malformed_) return std::nullopt;
      if (unpacked_) reply.payload = *unpacked_;
      input.consume(frame.size());
      if (header.status == Status::kRung) return reply;
      if (has_place) places_.pop_front();
      ++replies_;
      return reply;
    } else {
      malformed_ = frame.malformed;
      const size_t wanted = has_place ? frame.missing : std::max(frame.missing, kLarge);
      if (malformed_ || !has_turn() || !pipe_->receive_only(wanted)) return std::nullopt;
    }
  }
  if (!fill_place()) return std::nullopt;
  places_.pop_front();
  ++replies_;
  return std::exchange(placing_, std::nullopt);
}

bool Conversation::fill_place() {
  for (auto& place = places_.front(); place.left > 0;) {
    const size_t got = has_turn() || !pipe_->input().empty() ? pipe_->take(place.rest().front()) : 0;
    if (got == 0) return false;
    place.advance(got);
  }
  return true;
}

}  // namespace tenure::net
