// What a lane adds to replies, and sends unasked. The test serves it itself.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "device/server/lane.h"

namespace tenure::server {
namespace {

class LaneNewsTest : public testing::Test {
 protected:
  LaneNewsTest() { lane_.start(backend_, nullptr); }

  // Returns the other end of a connection whose worker has yet to be told of anything.
  Fd connect(unsigned head, Features features = kOwnFeatures) {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    lane_.adopt({.pipe = std::make_unique<net::Pipe>(Fd(ends[1]), std::nullopt, std::nullopt),
                 .session = {.identity = {.head = Head{} + head, .role = Role::kWorker},
                             .features = features,
                             .news = device::NewsReader(std::make_shared<device::Versions>())}});
    serve(2);
    return Fd(ends[0]);
  }

  void serve(unsigned rounds) {
    for (; rounds > 0; --rounds) {
      std::this_thread::sleep_for(25us);  // so that it looks at quiet sockets too
      lane_.serve();
    }
  }

  static void ask(const Fd& peer) {
    const RequestHeader request{.op = Op::kLoad};
    checked(write(peer.get(), &request, sizeof request), "write");
  }

  static std::optional<ReplyHeader> heard(const Fd& peer) {
    ReplyHeader header;
    return read(peer.get(), &header, sizeof header) == sizeof header ? std::optional(header) : std::nullopt;
  }

  Echo backend_;
  BufferBudget buffers_{{}, [] {}};
  Lane lane_{{}, Purpose::kClaims, buffers_, nullptr};
};

TEST_F(LaneNewsTest, OnlyThatHeadsWorkersAreToldAndOnlyOnce) {
  const Fd concerned = connect(1);
  const Fd other = connect(2);
  for (int time = 0; time < 2; ++time) {
    lane_.tell(Head{1});
    serve(3);
  }
  const ReplyHeader event = heard(concerned).value();
  EXPECT_EQ(event.status, Status::kRung);
  EXPECT_TRUE(News{event.news}.any());
  EXPECT_FALSE(heard(concerned));
  EXPECT_FALSE(heard(other));
}

TEST_F(LaneNewsTest, ARequestDoesNotWaitForACrowdToBeToldAndNewsIsNotStarved) {
  std::vector<Fd> crowd(40);
  for (Fd& each : crowd) each = connect(1);
  const Fd asker = connect(2);
  const auto told = [&] {
    return std::ranges::count_if(crowd, [](const Fd& peer) { return heard(peer).has_value(); });
  };
  const auto call = [&] {
    for (ask(asker); !heard(asker);) serve(1);
  };
  lane_.tell(Head{1});
  call();
  const ptrdiff_t ahead = told();
  EXPECT_LE(ahead, 2);
  std::this_thread::sleep_for(30ms);
  for (size_t i = 0; i < crowd.size(); ++i) call();
  serve(2);
  EXPECT_EQ(ahead + told(), crowd.size());
}

TEST_F(LaneNewsTest, AReplyTellsOfTheTimeThatTheLaneWasAwayIfItsLinkKnowsOfThat) {
  const Fd recent = connect(1);
  const Fd old = connect(2, kRequiredFeatures);
  ask(recent);
  ask(old);
  std::this_thread::sleep_for(10ms);
  serve(3);
  EXPECT_GE(heard(recent).value().queue_time(), 8ms);
  EXPECT_EQ(heard(old).value().queued, 0);
}

TEST_F(LaneNewsTest, AWorkerMayLeaveBeforeItIsTold) {
  std::vector<Fd> crowd(10);
  for (Fd& each : crowd) each = connect(1);
  lane_.tell(Head{1});
  crowd.clear();
  serve(30);
  EXPECT_EQ(lane_.connections(), 0);
}

TEST_F(LaneNewsTest, MoreThanOneReadsWorthAndTheEndAreAllSeenThoughTheyAreReportedOnce) {
  const Fd peer = connect(1);
  Bytes store = copy_of(bytes_of(RequestHeader{.size = 20 << 10, .op = Op::kStore}));
  store.resize(store.size() + (20 << 10));
  for (int i = 0; i < 3; ++i) ASSERT_EQ(write(peer.get(), store.data(), store.size()), store.size());
  shutdown(peer.get(), SHUT_WR);
  serve(20);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(heard(peer));
  EXPECT_EQ(lane_.connections(), 0);
}

}  // namespace
}  // namespace tenure::server
