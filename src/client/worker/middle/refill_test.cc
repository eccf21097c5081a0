#include "client/worker/middle/refill.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

class ReserveOnOneDevice : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 32 * kSegmentBlocks;

  void open(BlockCount most) {
    Grant grant;
    grant.devices.push_back({pool.sites[0].endpoint, 0, kBlocks, Credential{rig.worker(0).identity()}});
    core.update(grant);
    close();
    core.refill().open(*(opened = most), true, 1s, [](const Result<>&) {});
    pool.pass(10ms);
  }
  void close() {
    if (opened) core.refill().close(*std::exchange(opened, {}), 0s, [](const Result<>&) {});
  }
  // Takes and releases 4 blocks at that interval. Returns how many takes found nothing.
  unsigned churn(Duration interval, Duration time) {
    unsigned misses = 0;
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(interval)) {
      const Handle claim = core.take(4);
      claim ? core.drop(claim) : void(++misses);
    }
    return misses;
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  WorkerCore core{pool};
  std::optional<BlockCount> opened;
  Task<> beating = keep_beating(pool, 0);
};

TEST_F(ReserveOnOneDevice, ServesASteadyLoadWithNoMissAndFewRequests) {
  open(1024);
  EXPECT_EQ(core.refill().size(), 1024);
  EXPECT_EQ(churn(500us, 2s), 0);
  EXPECT_LT(core.router().traffic().requests, 0.1 * 2 * 4000);
}

TEST_F(ReserveOnOneDevice, FollowsTheLoadDownAndUp) {
  open(4096);
  EXPECT_EQ(churn(1ms, 10s), 0);
  EXPECT_LE(core.refill().size(), 400);
  EXPECT_EQ(churn(10ms, 10s), 0);
  EXPECT_LE(core.refill().size(), 150);  // three intervals' takes
  EXPECT_LT(churn(20us, 50ms), 100);
  EXPECT_EQ(churn(20us, 50ms), 0);
  pool.pass(7s);
  EXPECT_EQ(rig.header().free, kBlocks);
  EXPECT_EQ(churn(10ms, 1s), 1);
}

TEST_F(ReserveOnOneDevice, HoldsAtMostTwoPercentOfAShortPoolAndStillServes) {
  open(4096);
  const device::Client rival = rig.worker(1);
  for (int round = 0; round < 8; ++round) {
    for (uint32_t block = 0; block < kBlocks && rig.header().free > 100; ++block) {
      if (rig.word(block).is_free()) rig.claim(rival, block);
      rig.drain();
    }
    churn(1ms, 500ms);
  }
  EXPECT_LE(rig.record(0).owned, kBlocks / 50);
  EXPECT_EQ(churn(1ms, 1s), 0);
}

TEST_F(ReserveOnOneDevice, CountsATakeThatItRetriesOnceAndByItsAnswer) {
  open(256);
  std::vector<Result<Handle>> answers;
  const auto take = [&](BlockCount blocks) {
    core.claim({blocks}, 1s, [&](Result<Handle> answer) { answers.push_back(std::move(answer)); });
    pool.pass(1s);
  };
  take(kBlocks + 1);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_FALSE(answers[0].ok());
  EXPECT_THAT(core.tally().refusals, testing::ElementsAre(testing::Pair("full", 1)));

  take(kBlocks);  // which fits only once the reserve has emptied
  ASSERT_EQ(answers.size(), 2);
  EXPECT_TRUE(answers[1].ok());
  EXPECT_THAT(core.tally().refusals, testing::ElementsAre(testing::Pair("full", 1)));
  EXPECT_EQ(core.tally().claims, 1);
}

TEST_F(ReserveOnOneDevice, LeavesNothingBehindWheneverItIsDropped) {
  open(1);
  for (int step = 0; step < 12; ++step) {
    close();
    core.refill().open(*(opened = 3000), true, 1s, [](const Result<>&) {});
    pool.pass(step * control::TestPool::kRoundTrip / 2);
    close();
    pool.pass(100ms);
    EXPECT_EQ(rig.header().free, kBlocks) << step;
  }
}

TEST(Reserve, NeverHoldsMoreThanItWasOpenedWithThoughADeviceIsLate) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 4096));
  const Task<> beating = keep_beating(pool, 0);
  core.refill().open(24, true, 1s, [](const Result<>&) {});
  for (int turn = 0; turn < 4000; ++turn, pool.pass(1ms)) {
    pool.lag[turn / 1000 % 2] = turn % 1000 < 500 ? 0ms : 300ms;
    if (const Handle claim = turn % 10 == 0 ? core.take(1) : Handle()) core.drop(claim);
    ASSERT_LE(core.stock().size(~DeviceSet()), 24) << turn;
  }
}

// The claim has attempts on both devices, so it is served twice over.
TEST(Reserve, RefillsAgainAfterStallsWhileAClaimWaited) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 256));
  const Task<> beating = keep_beating(pool, 0);
  for (device::Rig& rig : pool.rigs) ASSERT_EQ(rig.claim(rig.worker(1), 0, 196), Status::kOk);
  core.refill().open(16, true, 1s, [](const Result<>&) {});
  const auto take_for = [&](Duration time) {
    unsigned served = 0;
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(1ms)) {
      const Handle claim = core.take(1);
      if (claim) core.drop(claim);
      served += claim ? 1 : 0;
    }
    return served;
  };
  for (int stall = 0; stall < 40; ++stall) {
    pool.lag[0] = 20ms;
    core.claim({.blocks = 64, .wait = true}, 2200ms, [](const Result<Handle>&) {});
    take_for(200ms + stall * 5ms);
    pool.lag[0] = 1300ms;
    take_for(100ms);
    pool.lag[0] = 20ms;
    take_for(2000ms);
    ASSERT_GT(take_for(200ms), 16) << stall;  // more than it holds
    ASSERT_FALSE(core.claimer().needs_reserve()) << stall;
  }
}

}  // namespace
}  // namespace tenure::worker
