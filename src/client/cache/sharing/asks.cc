#include "client/cache/sharing/asks.h"

namespace tenure::cache {

Asks::Asks(Lines& lines, Errand errand) : lines_(lines), errand_(errand), answers_(lines.pool_bytes()) {
  lines_.set_reader(this);
}

Asks::~Asks() {
  lines_.set_reader(nullptr);
  lines_.forget(this);
}

void Asks::send(Head holder, size_t device, std::span<Sought* const> keys, std::function<void()> on_absence) {
  Bytes note = copy_of(bytes_of(Ask{errand_, prompt_.to_ullong()}));
  for (const Sought* key : keys) append(note, bytes_of(key->asked));
  const uint64_t ticket = lines_.loop().random();
  answers_.expect(ticket, holder, errand_, keys);
  lines_.send(device, Op::kLetter, write_letter({.ticket = ticket, .to = {holder, kKeepersBox}}, note), this,
              [this, ticket, on_absence = std::move(on_absence)](const ReplyView& reply) {
                if (reply.status != Status::kOk) answers_.give_up(ticket);
                if (reply.status == Status::kMismatch && on_absence) on_absence();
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
