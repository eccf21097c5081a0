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

TEST(Pipe, ThePeerOpensStagedRecordsAsTheyAreSealedButTheLastWaitsToBeSent) {
  const std::array sockets = socket_pair();
  const Key there{1};
  const Key back{2};
  Pipe near(Fd{sockets[0]}, Cipher(there, back), std::nullopt);
  Pipe far(Fd{sockets[1]}, Cipher(back, there), std::nullopt);
  const auto receive_all = [&far] {
    for (uint64_t before = UINT64_MAX; std::exchange(before, far.progress()) != far.progress();) {
      far.notice(EPOLLIN);
      far.receive(0);
    }
    return far.input().size();
  };
  for (const size_t size : {104 << 10, 100'001, 256 << 10}) {  // the socket has no room for the last
    const Bytes bytes = counting(size);
    ASSERT_TRUE(near.can_stage(size));
    near.stage(bytes);
    EXPECT_GT(receive_all(), 0);
    EXPECT_EQ(near.send(0), 0);
    EXPECT_LT(receive_all(), size);
    EXPECT_EQ(near.send(size), size);
    while (receive_all() < size) near.send(0);
    EXPECT_EQ(copy_of(far.input().view()), bytes);
    far.input().consume(size);
  }
}

}  // namespace
}  // namespace tenure::net
