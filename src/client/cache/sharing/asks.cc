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

Asks::Asks(Lines& lines, Errand errand) : lines_(lines), errand_(errand), answers_(lines.pool_bytes()) {
  lines_.set_reader(this);
}

Asks::~Asks() {
  lines_.set_reader(nullptr);
  lines_.forget(this);
}

void Asks::send(Head holder, size_t device, std::span<Sought* const> keys) {
  const uint64_t ticket = lines_.loop().random();
  answers_.expect(ticket, holder, errand_, keys);
  lines_.send(device, Op::kLetter, write_ask(ticket, holder, {errand_, prompt_.to_ullong()}, keys), this,
              [this, ticket](const ReplyView& reply) {
                if (reply.status != Status::kOk) answers_.give_up(ticket);
              });
}

void Asks::finish(Switchboard& board) {
  while (!answers_.are_complete() && lines_.wait_for_letters(answers_.await_bytes())) continue;
  const bool devices_are_prompt = !answers_.await_bytes() && (prompt_ & ~lines_.prompt()).none();
  for (const Head silent : answers_.finish()) {
    if (devices_are_prompt && !lines_.is_interrupted()) board.shun(silent);
  }
}

}  // namespace tenure::cache
