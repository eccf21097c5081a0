// What the server's tests share.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "core/base/temp_folder.h"
#include "core/net/cuts.h"
#include "core/net/frame.h"
#include "core/net/handshake.h"
#include "core/net/loop.h"
#include "core/net/pipe.h"
#include "core/net/socket.h"
#include "core/net/spinner.h"
#include "core/runtime/channel.h"
#include "device/server/server.h"

namespace tenure::server {

// Far longer than anything takes on a busy machine: only a failing test waits this long.
inline constexpr Duration kPatience = 30s;

enum class Via : uint8_t { kTcp, kEncrypted, kRing };
inline constexpr auto kVias = std::to_array({Via::kTcp, Via::kEncrypted, Via::kRing});
inline void PrintTo(Via via, std::ostream* out) { *out << std::array{"Tcp", "Encrypted", "Ring"}[raw(via)]; }

// Each process has an address of its own, so that no other test takes the port of a server that restarts.
inline ServerOptions options_for(Via via, const TempFolder& scratch) {
  const pid_t pid = getpid();
  return {.listen = fmt::format("127.{}.{}.{}:0", 1 + (pid >> 16), pid >> 8 & 255, pid & 255),
          .ring_socket = via == Via::kRing ? scratch / "ring.sock" : "",
          .root_key = random_key(),
          .encrypt_loopback = via == Via::kEncrypted,
          .lanes = {},
          .cuts = scratch / "cuts"};
}

// Turns the loop until `done`, and returns whether that came to be.
inline bool eventually(net::Loop& loop, const std::function<bool()>& done, Duration limit = kPatience) {
  for (const Instant end = loop.now() + limit; !done(); loop.turn(loop.now() + 1ms)) {
    if (loop.now() > end) return false;
  }
  return true;
}

// For a request that must cost more than all its lane's earlier turns, however slow. Sleep is not charged.
inline void outweigh_earlier_turns() {
  for (const Duration enough = 2 * net::thread_cpu_time() + 5ms; net::thread_cpu_time() < enough;) {
  }
}

// A reply that may not have come yet.
using Pending = std::shared_ptr<std::optional<Reply>>;

inline Pending ask(Channel& channel, Op op, ByteView first, ByteView second = {}) {
  auto pending = std::make_shared<std::optional<Reply>>();
  channel.send(op, first, second, [pending](const ReplyView& reply) {
    *pending = {reply.status, reply.cause, reply.now, Bytes(reply.payload.begin(), reply.payload.end())};
  });
  return pending;
}

inline Reply await(net::Loop& loop, const Pending& pending) {
  EXPECT_TRUE(eventually(loop, [&] { return pending->has_value(); }));
  return pending->value_or(Reply{});
}

// A client that shakes hands by the book, and can then send any bytes at all.
class RawClient {
 public:
  static Fd connect(const Endpoint& endpoint) {
    if (!endpoint.ring_socket.empty()) return net::connect_unix(endpoint.ring_socket, SOCK_STREAM);
    Fd socket = net::connect_tcp(net::resolve(endpoint.address).front());
    wait_for(socket, POLLOUT);
    return socket;
  }

  static short wait_for(const Fd& socket, short events, Duration limit = kPatience) {
    pollfd entry{.fd = socket.get(), .events = events};
    poll(&entry, 1, static_cast<int>(limit / 1ms));
    return entry.revents;
  }

  RawClient(const Endpoint& endpoint, const Credential& credential) {
    Fd socket = connect(endpoint);
    net::ClientHandshake handshake(credential, false);
    net::send_some(socket, handshake.hello(), {});
    while (!handshake.room().empty()) {
      wait_for(socket, POLLIN);
      const ssize_t got = net::receive_some(socket, handshake.room(), memory);
      if (got <= 0) throw std::runtime_error("the handshake broke off");
      net::send_some(socket, handshake.received(got), {});
    }
    if (handshake.outcome().status != Status::kOk) throw std::runtime_error("the handshake was refused");
    std::optional<net::Ring> ring;
    if (memory) ring.emplace(memory, net::Ring::Side::kClient);
    pipe.emplace(std::move(socket), handshake.cipher(), std::move(ring));
  }

  // Queues the bytes, and sends what the device has room for.
  void send(ByteView bytes) {
    pipe->output().append(bytes);
    pipe->send(pipe->output().size());
  }

  // Nothing if the connection ends first.
  std::optional<Reply> next_reply() {
    for (const auto end = std::chrono::steady_clock::now() + kPatience;
         std::chrono::steady_clock::now() < end;) {
      const auto frame = net::first_frame<ReplyHeader>(pipe->input().view());
      if (frame.whole()) {
        pipe->input().consume(frame.size());
        return Reply{frame.header.status, frame.header.cause, frame.header.now,
                     Bytes(frame.payload.begin(), frame.payload.end())};
      }
      if (pipe->ended()) return std::nullopt;
      send({});
      if (!pipe->readable()) pipe->notice(wait_for(pipe->socket(), POLLIN, 1ms));
      pipe->receive(frame.missing);
    }
    throw std::runtime_error("neither a reply nor the end came");
  }

  Fd memory;
  std::optional<net::Pipe> pipe;
};

}  // namespace tenure::server
