#include "core/runtime/channel.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

// A link that opens at once and answers nothing. The test plays the device.
class MuteDevice : public testing::Test, public Runtime {
 protected:
  struct MuteLink : Link {
    explicit MuteLink(const uint64_t& moved) : bytes(moved) {}
    void send(Op, ByteView, ByteView) override {}
    uint64_t progress() const override { return bytes; }
    const uint64_t& bytes;
  };

  Instant now() const override { return clock; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Link> dial(const Endpoint&, const Credential&, Link::Observer& dialler) override {
    observer = &dialler;
    opening = after(0s, [this] { observer->on_open({}); });
    return std::make_unique<MuteLink>(bytes_moved);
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
  Timer opening;
};

TEST_F(MuteDevice, AQuietLinkIsGivenUp) {
  EXPECT_EQ(answer_while([] {}), Status::kBroken);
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

}  // namespace
}  // namespace tenure
