#include "core/net/pipe.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>

namespace tenure::net {
namespace {

std::array<int, 2> socket_pair() {
  std::array<int, 2> sockets{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "cannot make sockets");
  return sockets;
}

struct Ends {
  Bytes carry(size_t size) {
    while (far.input().size() < size) {
      near.send(near.output().size());
      far.notice(EPOLLIN);
      far.receive(0);
    }
    return copy_of(far.input().view());
  }

  std::array<int, 2> sockets = socket_pair();
  Pipe near{Fd(sockets[0]), std::nullopt, std::nullopt};
  Pipe far{Fd(sockets[1]), std::nullopt, std::nullopt};
};

Bytes counting(size_t size) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<std::byte>(index % 251);
  return bytes;
}

TEST(Pipe, KeepsNoCopyOfWhatTheSocketTakesAtOnce) {
  Ends ends;
  const Bytes bytes = counting(20'000);
  ends.near.output().append(ByteView(bytes).first(40));
  ends.near.send_through(ByteView(bytes).subspan(40));
  EXPECT_TRUE(ends.near.output().empty());
  EXPECT_EQ(ends.carry(bytes.size()), bytes);
}

TEST(Pipe, WhatHasToWaitKeepsItsOrderAndOutlivesTheCallersBuffer) {
  Ends ends;
  const Bytes bytes = counting(8 << 20);
  for (size_t offset = 0; offset < bytes.size(); offset += 1 << 20) {
    Bytes piece = copy_of(ByteView(bytes).subspan(offset, 1 << 20));
    ends.near.send_through(piece);
    std::ranges::fill(piece, std::byte{0xdd});
  }
  EXPECT_TRUE(ends.near.stuck());
  EXPECT_EQ(ends.carry(bytes.size()), bytes);
}

}  // namespace
}  // namespace tenure::net
