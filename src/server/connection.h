// The device's end of an admitted connection: requests out of a pipe, and replies into it when they are due.
#pragma once

#include "net/pipe.h"
#include "net/poller.h"
#include "server/backend.h"

namespace tenure::server {

// Written by one thread, and read by any.
class Count {
 public:
  void operator++() { value_.store(get() + 1, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct Tally {
  std::array<Count, raw(Op::kRing) + 1> requests;
  Count malformed_frames;
};

// However its peer behaves, it holds one request, one reply and a bounded backlog of each.
class Connection : private device::ReplyBuffer {
 public:
  Connection(std::unique_ptr<net::Pipe> pipe, const device::Session& session)
      : pipe_(std::move(pipe)), session_(session) {}

  const Identity& identity() const { return session_.identity; }
  net::Pipe& pipe() const { return *pipe_; }

  // Reads once, unless a whole request waits already or the peer is behind with its replies.
  void receive();
  // Runs a bounded number of whole requests.
  void execute(Backend& backend, device::Lane lane, Tally& tally);
  // Sends the replies that are due.
  void transmit();
  // Queues kRung, unless the peer is behind.
  void ring(DeviceTime now);

  bool wants_input() const { return !refused_ && !request_waits_ && !backed_up(); }
  bool ring_has_work() const {
    const net::Ring& ring = *pipe_->ring();
    // The first is cheap, and nearly always false.
    return ring.has_news(true) && ring.has_news(wants_input());
  }
  // When it next has work with nothing more from its peer: min() is at once, and max() never.
  DeviceTime next_work() const;
  bool finished() const;

 private:
  // The replies in the next `bytes` of output may leave at `due`.
  struct Hold {
    DeviceTime due;
    DeviceTime latest;  // what `due` may rise to, as more replies join
    size_t bytes;
  };

  std::span<std::byte> prepare(size_t size) override { return pipe_->output().prepare(size); }
  void commit(size_t size) override { pipe_->output().commit(size); }
  void say(Status status, DeviceTime now);
  void hold(DeviceTime due, size_t bytes);
  bool backed_up() const;

  const std::unique_ptr<net::Pipe> pipe_;
  const device::Session session_;
  std::vector<Hold> holds_;
  size_t released_ = 0;         // bytes of output that lie before every hold
  bool request_waits_ = false;  // whole or malformed, at the front of the input
  bool refused_ = false;        // after a malformed frame
};

}  // namespace tenure::server
