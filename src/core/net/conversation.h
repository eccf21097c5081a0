// A client's end of an open pipe: requests into it and replies out of it, straight from and to lent memory.
// One thread uses it at a time, and no call waits.
#pragma once

#include <deque>

#include "core/net/pipe.h"
#include "core/runtime/loan.h"
#include "core/runtime/runtime.h"

namespace tenure::net {

class Conversation {
 public:
  static constexpr size_t kLarge = 16 << 10;  // less is copied, so that it shares a packet and a record

  explicit Conversation(std::unique_ptr<Pipe> pipe);

  Pipe& pipe() const { return *pipe_; }

  // These four mean what they do on Link.
  void send(Op op, ByteView first, ByteView second);
  void lend(Op op, ByteView first, Loan loan);
  void revoke(const void* lender);
  size_t backlog() const { return pipe_->output().size() + lent_bytes_; }

  void send_direct(Op op, ByteView payload);  // see direct.h
  uint64_t requests() const { return requests_; }
  uint64_t replies() const { return replies_; }

  // Sends what it can, up to the end of the first lent body.
  void write();
  bool can_write_more() const { return !pipe_->stuck() && backlog() > 0; }

  // A turn at reading is begin_reading(), and then next_reply() until it gives nothing. It is short, and
  // leaves the rest in the socket or the ring. A payload is valid until the next of these calls.
  void begin_reading();
  std::optional<ReplyView> next_reply();
  bool ended() const { return malformed_ || pipe_->ended(); }

 private:
  // Memory that has yet to be sent or filled.
  template <typename Span>
  struct Lent {
    void advance(size_t bytes);
    std::span<const Span> rest() const { return std::span(parts).subspan(next); }

    const void* lender = nullptr;
    absl::InlinedVector<Span, 1> parts;
    std::function<void()> on_moved;
    size_t left = 0;
    // A body follows this many bytes of the pipe's output, counted from the body before it. A place is for
    // the request with this number.
    uint64_t position = 0;
    size_t next = 0;
    Bytes stand_in;  // once it is revoked
  };

  bool fill_place();
  bool has_turn() const;

  const std::unique_ptr<Pipe> pipe_;
  const bool packs_;
  const bool pads_;

  std::deque<Lent<ByteView>> bodies_;
  size_t lent_bytes_ = 0;
  size_t output_before_ = 0;  // the last body

  std::deque<Lent<std::span<std::byte>>> places_;
  uint64_t requests_ = 0;
  uint64_t replies_ = 0;
  std::optional<ReplyView> placing_;  // the reply whose payload is going to the first place
  uint64_t turn_ends_at_ = 0;         // of the pipe's progress
  std::optional<Bytes> unpacked_;
  bool malformed_ = false;
};

}  // namespace tenure::net
