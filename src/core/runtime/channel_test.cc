#include "core/runtime/channel.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

// A link that opens at once and answers nothing. The test plays the device.
class MuteDevice : public testing::Test, public Runtime {
 protected:
  struct MuteLink : Link {
    explicit MuteLink(MuteDevice& to) : device(to) {}
    void send(Op, ByteView, ByteView) override { ++device.requests; }
    uint64_t progress() const override { return device.bytes_moved; }
    MuteDevice& device;
  };

  Instant now() const override { return clock; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Link> dial(const Endpoint&, const Credential&, Link::Observer& dialler) override {
    observer = &dialler;
    opening = after(0s, [this] { observer->on_open({}); });
    return std::make_unique<MuteLink>(*this);
  }

  // Sends a request, and then does `each` every 10 ms until it is answered, for at most 5 s.
  std::optional<Status> answer_while(const std::function<void()>& each) {
    std::optional<Status> answer;
    Channel channel(*this, {}, {}, 1s);
    channel.send(Op::kLoad, {}, {}, [&answer](const ReplyView& reply) { answer = reply.status; });
    for (; !answer && clock < Instant(5s); clock += 10ms) {
      run_due_timers();
      if (channel.links_opened() > 0 && !answer) each();
    }
    return answer;
  }

  Instant clock{};
  Link::Observer* observer = nullptr;
  uint64_t bytes_moved = 0;
  uint64_t requests = 0;
  Timer opening;
};

TEST_F(MuteDevice, AQuietLinkIsGivenUp) {
  EXPECT_EQ(answer_while([] {}), Status::kBroken);
}

TEST_F(MuteDevice, AChannelWithNoRequestWaitingHasNoTimer) {
  Channel channel(*this, {}, {});
  channel.send(Op::kLoad, {}, {}, [](const ReplyView& /*reply*/) {});
  run_due_timers();
  EXPECT_TRUE(next_timer());
  observer->on_reply({Status::kOk});
  EXPECT_FALSE(next_timer());
}

TEST_F(MuteDevice, ASlowLinkIsKept) {
  EXPECT_EQ(answer_while([this] { ++bytes_moved; }), std::nullopt);
}

TEST_F(MuteDevice, ALinkThatOnlyRingsIsGivenUp) {
  const auto ring = [this] {
    ++bytes_moved;
    observer->on_reply({Status::kRung});
  };
  EXPECT_EQ(answer_while(ring), Status::kBroken);
}

TEST_F(MuteDevice, PatienceGrowsWithTheWaitsThatEndWellAndThenLapses) {
  Channel channel(*this, {}, {}, 1s);
  const auto outlasts = [&](Duration wait) {
    bool broken = false;
    channel.send(Op::kLoad, {}, {}, [&](const ReplyView& reply) { broken = reply.status != Status::kOk; });
    for (const Instant end = clock + wait; clock < end && !broken; clock += 10ms) run_due_timers();
    if (!broken) observer->on_reply({Status::kOk});
    return !broken;
  };
  EXPECT_TRUE(outlasts(200ms));
  EXPECT_FALSE(outlasts(1200ms));
  EXPECT_TRUE(outlasts(700ms));
  EXPECT_TRUE(outlasts(2s));
  EXPECT_TRUE(outlasts(4s));
  EXPECT_FALSE(outlasts(6s));
  clock += 10s;
  EXPECT_FALSE(outlasts(1200ms));
}

TEST_F(MuteDevice, AWorkerHasOnePacketInFlightOnlyWhileRoundTripsAreSlow) {
  Credential credential;
  credential.identity.role = Role::kWorker;
  Channel channel(*this, {}, credential.for_purpose(Purpose::kClaims));
  const auto wait = [this](Duration time) {
    clock += time;
    for (int turn = 0; turn < 3; ++turn) run_due_timers();
  };
  // Sends three CASes in three turns, and returns how many requests they took.
  const auto requests_of_three = [&](Duration round_trip) {
    const uint64_t before = requests;
    int answered = 0;
    for (int count = 0; count < 3; ++count) {
      channel.send_cases(std::array{Cas{}}, [&answered](const ReplyView&) { ++answered; });
      wait(1us);
    }
    for (uint64_t replies = 0; replies < requests - before; wait(0s)) {
      wait(round_trip);
      for (; replies < requests - before; ++replies) observer->on_reply({Status::kOk});
    }
    EXPECT_EQ(answered, 3);
    return requests - before;
  };
  EXPECT_EQ(requests_of_three(100us), 3);
  EXPECT_EQ(requests_of_three(1ms), 3);
  EXPECT_EQ(requests_of_three(1ms), 3);
  EXPECT_EQ(requests_of_three(1ms), 2);
  EXPECT_EQ(requests_of_three(100us), 2);
  EXPECT_EQ(requests_of_three(100us), 3);
}

}  // namespace
}  // namespace tenure
