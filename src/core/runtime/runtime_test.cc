#include <gtest/gtest.h>

#include <random>

#include "core/runtime/channel.h"

namespace tenure {
namespace {

// Its one link opens at once, and keeps what is sent. The test plays the device.
class ScriptedRuntime : public testing::Test, public Runtime {
 protected:
  struct KeepingLink : Link {
    explicit KeepingLink(std::vector<size_t>& sizes) : request_sizes(sizes) {}
    void send(Op, ByteView first, ByteView) override { request_sizes.push_back(first.size()); }
    uint64_t progress() const override { return 0; }
    std::vector<size_t>& request_sizes;
  };

  Instant now() const override { return clock; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Link> dial(const Endpoint&, const Credential&, Link::Observer& dialler) override {
    device = &dialler;
    opening = after(0s, [this] { device->on_open({}); });
    return std::make_unique<KeepingLink>(request_sizes);
  }
  void pass(Duration time) {
    for (const Instant end = clock + time; clock < end; clock += 50us) run_due_timers();
  }

  Instant clock{1s};
  Link::Observer* device = nullptr;
  std::vector<size_t> request_sizes;
  Timer opening;
};

TEST_F(ScriptedRuntime, TimersRunInTheOrderOfTheirTimesAndThenOfTheirSetting) {
  std::minstd_rand chance(1);
  std::map<std::pair<Instant, int>, Timer> timers;
  for (int serial = 0; serial < 20'000; ++serial) {
    const std::pair<Instant, int> key(clock + 100us * (chance() % 50), serial);
    timers[key] = at(key.first, [&timers, key] {
      EXPECT_EQ(timers.begin()->first, key);
      timers.erase(key);
    });
    if (chance() % 3 == 0) timers.erase(std::next(timers.begin(), chance() % timers.size()));
    if (chance() % 8 == 0) pass(50us);
  }
  pass(10ms);
  EXPECT_TRUE(timers.empty());
}

TEST_F(ScriptedRuntime, CasesShareRequestsInOrderAndEachSenderHearsOfItsOwnMisses) {
  Channel channel(*this, {}, {});
  std::vector<std::vector<uint32_t>> heard;
  const auto note = [&heard](const ReplyView& reply) {
    heard.emplace_back();
    for (const Miss& miss : read_all<Miss>(reply.payload)) heard.back().push_back(miss.index);
  };
  const auto miss = [this](std::initializer_list<uint32_t> indices) {
    std::vector<Miss> misses;
    for (const uint32_t index : indices) misses.push_back({index, Status::kMismatch});
    device->on_reply({Status::kOk, {}, {}, bytes_of_all(misses)});
  };
  for (const size_t count : {2, 1, 3}) channel.send_cases(std::vector<Cas>(count), note);
  channel.send(Op::kLoad, bytes_of(Range{}), {}, note);
  for (const size_t count : {kMaxBatch + 2, 1U}) channel.send_cases(std::vector<Cas>(count), note);
  pass(100us);
  EXPECT_EQ(request_sizes,
            (std::vector{6 * sizeof(Cas), sizeof(Range), kMaxBatch * sizeof(Cas), 3 * sizeof(Cas)}));

  miss({1, 3, 5});
  miss({});
  miss({7});
  miss({1, 2});
  EXPECT_EQ(heard, (std::vector<std::vector<uint32_t>>{{1}, {}, {0, 2}, {}, {7, kMaxBatch + 1}, {0}}));
}

TEST_F(ScriptedRuntime, ADeviceIsOverdueOnlyWhenMuchSlowerThanItHasLatelyBeen) {
  Channel channel(*this, {}, {});
  unsigned alarms = 0;
  channel.on_silence([&alarms] { ++alarms; });
  const auto answer_after = [&](Duration delay) {
    channel.send(Op::kLoad, {}, {}, [](const ReplyView&) {});
    pass(delay);
    device->on_reply({Status::kOk});
    EXPECT_FALSE(channel.overdue());
  };
  for (const Duration busy : {8ms, 1ms, 12ms, 2ms, 30ms}) answer_after(busy);
  EXPECT_EQ(alarms, 0);
  for (int count = 0; count < 10'000; ++count) answer_after(200us);
  answer_after(5ms);
  EXPECT_EQ(alarms, 1);
}

TEST_F(ScriptedRuntime, AProcessThatWasPausedDoesNotBlameTheDevice) {
  Channel channel(*this, {}, {});
  channel.on_silence([] { ADD_FAILURE(); });
  channel.send(Op::kLoad, {}, {}, [](const ReplyView&) {});
  pass(100us);
  clock += 10s;
  pass(100us);
  device->on_reply({Status::kOk});
  pass(1s);
}

}  // namespace
}  // namespace tenure
