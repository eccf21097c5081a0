// Whose turn it is on lanes that are far behind. The test serves them itself, one turn to a round.
#include "device/server/lane.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

namespace tenure::server {
namespace {

constexpr uint64_t kPiece = 256 << 10;
constexpr size_t kLoan = 1 << 20;  // for a piece
constexpr unsigned kHosts = 40;

// Each request outlasts a round, and its reply is long enough for the lane to notice that.
struct Slow : Echo {
  DeviceTime execute(device::Lane /*lane*/, const device::Session& session, Op /*op*/, ByteView /*payload*/,
                     device::ReplyBuffer& reply, DeviceTime now) override {
    std::this_thread::sleep_for(1ms);
    served.push_back(raw(session.identity.head));
    Bytes frame = copy_of(bytes_of(ReplyHeader{.size = 1024}));
    frame.resize(frame.size() + 1024);
    std::ranges::copy(frame, reply.prepare(frame.size()).begin());
    reply.commit(frame.size());
    return now;
  }

  std::vector<unsigned> served;
};

// Gives the lane a new connection, on which that many loads wait. Returns its other end.
Fd ask(Lane& lane, unsigned head, unsigned loads, uint64_t bytes) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
  Fd peer(ends[0]);
  Bytes requests;
  for (; loads > 0; --loads) {
    append(requests, bytes_of(RequestHeader{.size = sizeof(Range), .op = Op::kLoad}));
    append(requests, bytes_of(Range{Address{}, bytes}));
  }
  checked(write(ends[0], requests.data(), requests.size()), "write");
  const Identity who{.head = Head{} + head, .role = Role::kWorker, .purpose = lane.purpose()};
  lane.adopt({.pipe = std::make_unique<net::Pipe>(Fd(ends[1]), std::nullopt, std::nullopt),
              .session = {.identity = who}});
  return peer;
}

class Lanes {
 public:
  Lanes(const Limits& limits, unsigned transfers)
      : buffers_(limits, [this] { std::ranges::for_each(lanes_, &Lane::recall_loans); }) {
    for (unsigned index = 0; index <= transfers; ++index) {
      Lane& lane = lanes_.emplace_back(device::Lane{} + index, Purpose::kBulk, buffers_, nullptr,
                                       [](Instant, Instant) -> Duration { return 1ms; });
      (index == 0 ? kin.small : kin.transfers).push_back(&lane);
    }
    for (Lane& lane : lanes_) lane.start(backend, &kin);
  }
  ~Lanes() { std::ranges::for_each(lanes_, &Lane::stop); }

  // A new connection asks for that many, and moves to a transfer lane.
  void load(unsigned head, unsigned pieces) {
    Lane& small = *kin.small[0];
    peers_.push_back(ask(small, head, pieces, kPiece));
    serve(small, 2);
    EXPECT_EQ(small.connections(), 0);
  }

  static void serve(Lane& lane, unsigned rounds) {
    for (; rounds > 0; --rounds) {
      lane.rouse(true);
      lane.serve();
    }
  }

  Slow backend;
  Lane::Kin kin;

 private:
  BufferBudget buffers_;
  std::deque<Lane> lanes_;
  std::vector<Fd> peers_;
};

TEST(LaneTest, ALongTransferTakesTurnsWithAllSinglePiecesTogether) {
  Lanes lanes({.review_interval = 1h}, 1);
  lanes.load(0, 8);
  for (unsigned head = 1; head <= kHosts; ++head) lanes.load(head, 1);
  Lanes::serve(*lanes.kin.transfers[0], 10 * kHosts);
  const std::span served(lanes.backend.served);
  ASSERT_EQ(served.size(), 8 + kHosts);
  EXPECT_EQ(std::ranges::count(served.first(17), 0), 8);
  EXPECT_LT(std::ranges::count(served.first(8), 0), 8);
}

TEST(LaneTest, ALongTransferKeepsMemoryThatAnotherWaitsForOnlyForAFewPieces) {
  Lanes lanes({.buffer_bytes = kLoan, .review_interval = 1h}, 1);
  lanes.load(0, 24);
  lanes.load(1, 1);
  Lanes::serve(*lanes.kin.transfers[0], 100);
  ASSERT_EQ(lanes.backend.served.size(), 25);
  EXPECT_EQ(lanes.backend.served[16], 1);
}

TEST(LaneTest, ARequestKeepsItsPlaceForAnyNumberOfReviews) {
  Lanes lanes({.review_interval = 0s}, 1);
  for (unsigned head = 0; head < kHosts; ++head) lanes.load(head, 1);
  Lanes::serve(*lanes.kin.transfers[0], 10 * kHosts);
  EXPECT_EQ(lanes.backend.served.size(), kHosts);
}

TEST(LaneTest, ALaneThatHasHadNoCoreIsNotTakenForIdle) {
  Lanes lanes({.review_interval = 1h}, 2);
  for (unsigned head = 0; head < kHosts; ++head) lanes.load(head, 1);
  std::this_thread::sleep_for(10ms);
  Lanes::serve(*lanes.kin.transfers[0], kHosts);
  EXPECT_EQ(lanes.kin.transfers[1]->connections(), kHosts / 2);
}

// Of one request from each host. Each turn takes a millisecond or more, of which it has a core for kCost.
template <Duration::rep kCost>
size_t served_in_one_round(Purpose purpose) {
  Slow backend;
  BufferBudget buffers({}, [] {});
  std::vector<Fd> peers(kHosts);
  Lane lane({}, purpose, buffers, nullptr, [](Instant, Instant) { return Duration(kCost); });
  lane.start(backend, nullptr);
  for (unsigned head = 0; head < kHosts; ++head) peers[head] = ask(lane, head, 1, 8);
  Lanes::serve(lane, 1);
  return backend.served.size();
}

TEST(LaneTest, ARoundOfClaimsThatLosesItsCoreStillServesAQuarterOfThoseThatWait) {
  EXPECT_EQ(served_in_one_round<1>(Purpose::kClaims), kHosts / 4);
}

TEST(LaneTest, OtherRoundsEndOnTime) {
  EXPECT_EQ(served_in_one_round<Duration(1h).count()>(Purpose::kClaims), 1);
  EXPECT_EQ(served_in_one_round<1>(Purpose::kBulk), 1);
}

TEST(LaneTest, TimeWithoutACoreCostsNobody) {
  std::jthread([] {
    const Instant now = net::steady_now();
    EXPECT_EQ(cost_of_turn(now, now + 100us), 100us);
    EXPECT_LT(cost_of_turn(now + 100us, now + 1h), 1min);
  }).join();
}

}  // namespace
}  // namespace tenure::server
