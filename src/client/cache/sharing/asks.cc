#include "client/cache/sharing/asks.h"

namespace tenure::cache {
namespace {

Bytes write_ask(uint64_t ticket, Head holder, const Ask& ask, std::span<Sought* const> keys) {
  Bytes note = copy_of(bytes_of(ask));
  for (const Sought* key : keys) append(note, bytes_of(key->asked));
  return write_letter({.ticket = ticket, .to = {holder, kKeepersBox}}, note);
}

}  // namespace

void tell(Lines& lines, Errand errand, Head holder, size_t device, std::span<Sought* const> keys) {
  const Ask ask{errand, lines.prompt().to_ullong()};
  for (size_t at = 0; at < keys.size(); at += kMostAsked) {
    const auto some = keys.subspan(at, std::min(kMostAsked, keys.size() - at));
    lines.send(device, Op::kLetter, write_ask(lines.loop().random(), holder, ask, some));
  }
}

Asks::Asks(Lines& lines, Errand errand)
    : lines_(lines), errand_(errand), answers_(lines.pool_bytes(), std::bind_front(&Lines::run_of, &lines)) {
  lines_.set_reader(this);
}

Asks::~Asks() {
  lines_.set_reader(nullptr);
  lines_.forget(this);
}

void Asks::send(Head holder, size_t device, std::span<Sought* const> keys) {
  for (size_t at = 0; at < keys.size(); at += kMostAsked) {
    const auto some = keys.subspan(at, std::min(kMostAsked, keys.size() - at));
    const uint64_t ticket = lines_.loop().random();
    answers_.expect(ticket, holder, errand_, some);
    post(ticket, device, write_ask(ticket, holder, {errand_, prompt_.to_ullong()}, some), true);
  }
}

// A keeper may have left just that device, which is being removed.
void Asks::post(uint64_t ticket, size_t device, const Bytes& letter, bool tries_another) {
  unanswered_[ticket] = device;
  lines_.send(device, Op::kLetter, letter, this, [=, this](const ReplyView& reply) {
    const DeviceSet others = lines_.prompt().reset(device);
    if (reply.status == Status::kMismatch && tries_another && others.any()) {
      post(ticket, *members(others).begin(), letter, false);
    } else if (reply.status != Status::kOk) {
      answers_.give_up(ticket);
    }
  });
}

void Asks::on_delivery(size_t device, const Delivery& delivery, ByteView bytes) {
  unanswered_.erase(delivery.ticket);
  answers_.take(device, delivery, bytes);
}

void Asks::on_break(size_t device) {
  for (const auto& [ticket, via] : unanswered_) {
    if (via == device) answers_.give_up(ticket);
  }
}

void Asks::finish(Switchboard& board) {
  while (!answers_.are_complete() && lines_.wait_for_letters()) continue;
  if (!answers_.are_complete()) {
    // An answer may be stuck in a device that has yet to be asked anything, which is not its holder's fault.
    for (const size_t device : members(lines_.prompt()))
      lines_.send(device, Op::kCas, {}, this, [](const ReplyView&) {});
    lines_.wait();
  }
  const bool devices_are_prompt = (prompt_ & ~lines_.prompt()).none();
  const auto move = [this](std::span<Answers::Load> loads) {
    ValueMover<std::byte>::move(lines_.worker(), loads, lines_.waits().timeout, lines_.interrupted());
  };
  for (const Head silent : answers_.finish(move)) {
    if (devices_are_prompt && !lines_.is_interrupted()) board.shun(silent, lines_);
  }
  lines_.return_passes();
}

}  // namespace tenure::cache
