#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <unistd.h>

#include "core/net/handshake.h"
#include "core/net/loop.h"
#include "core/net/socket.h"
#include "core/runtime/channel.h"

namespace tenure::net {
namespace {

// A link with a request that its socket has taken whole, and of which the device has room for only a little.
class ThinPath : public testing::Test, public Link::Observer {
 protected:
  static constexpr size_t kRequestBytes = 16 << 10;

  ThinPath() {
    const int room = 2048;
    checked(setsockopt(listener.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room), "cannot set the room");
    Credential credential;
    credential.identity.role = Role::kManager;
    credential.key = managers_key(Key{});
    link = loop.dial({"127.0.0.1:" + std::to_string(port_of(listener))}, credential, *this);
    DeviceHandshake handshake(Key{}, false);
    while (!handshake.room().empty()) {
      loop.turn(loop.now() + 1ms);
      if (!device) device = accept_from(listener);
      const ssize_t got = recv(device.get(), handshake.room().data(), handshake.room().size(), 0);
      if (got > 0) send_some(device, handshake.received(got), {});
    }
    send_some(device, handshake.conclude({.status = Status::kOk}), {});
    while (!open) loop.turn(loop.now() + 1ms);
    link->send(Op::kStore, {}, Bytes(kRequestBytes));
  }

  void on_open(const DeviceInfo& /*device*/) override { open = true; }
  void on_reply(const ReplyView& /*reply*/) override {}
  void on_close(Status /*status*/, FenceCause /*cause*/) override { FAIL(); }

  // Until it has the whole request, or the connection ends.
  size_t read_request() const {
    Bytes bytes(kRequestBytes);
    size_t all = 0;
    while (all < kRequestBytes) {
      const ssize_t got = recv(device.get(), bytes.data(), bytes.size(), 0);
      if (got == 0 || (got < 0 && !would_block())) break;
      all += std::max<ssize_t>(got, 0);
    }
    return all;
  }

  Loop loop;
  const Fd listener = listen_tcp("127.0.0.1:0");
  Fd device;
  std::unique_ptr<Link> link;
  bool open = false;
};

TEST_F(ThinPath, BytesThatLeaveTheSocketAreProgress) {
  ASSERT_EQ(link->backlog(), 0);
  const uint64_t before = link->progress();
  ASSERT_GE(read_request(), kRequestBytes);
  EXPECT_GT(link->progress(), before);
}

TEST_F(ThinPath, ALinkThatIsGivenUpSendsNoMore) {
  link->abandon();
  link.reset();
  EXPECT_LT(read_request(), kRequestBytes);
}

// Of those in this process.
int socket_connected_to(const Fd& listener) {
  for (int socket = 0; socket < 1024; ++socket) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sin_family == AF_INET &&
        ntohs(peer.sin_port) == port_of(listener))
      return socket;
  }
  return -1;
}

TEST(PlaceInLine, IsGivenUpIfTheDeviceHasLostItThoughItsResetIsLostToo) {
  Loop loop;
  Fd listener = listen_tcp("127.0.0.1:0");
  Channel channel(loop, {"127.0.0.1:" + std::to_string(port_of(listener))}, {}, 200ms);
  channel.stay_in_line(1h);
  std::optional<Status> answer;
  channel.send(Op::kLoad, {}, {}, [&](const ReplyView& reply) { answer = reply.status; });
  while (!answer && !channel.seems_down(500ms)) loop.turn(loop.now() + 10ms);
  ASSERT_FALSE(answer);

  const int client = socket_connected_to(listener);
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  ASSERT_EQ(setsockopt(client, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  listener = {};
  ASSERT_EQ(setsockopt(client, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof filter), 0);
  // The usual probe comes after 30 s.
  for (const Instant end = loop.now() + 20s; !answer && loop.now() < end;) loop.turn(loop.now() + 10ms);
  EXPECT_EQ(answer, Status::kBroken);
}

}  // namespace
}  // namespace tenure::net
