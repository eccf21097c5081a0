#include "client/worker/lateness.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

class LateDevices : public testing::Test {
 protected:
  void begin(size_t devices) {
    router.update(grant_on_new_devices(pool, devices, kSegmentBlocks));
    for (const size_t device : members(router.live())) askers.push_back(keep_asking(device).in_background());
    pool.pass(2s);
  }
  Task<> keep_asking(size_t device) {
    for (DeviceSession& session = router.tenancy(device)->session;;) {
      co_await session.claims().load(session.layout().header.start, sizeof(uint64_t));
      co_await sleep(pool, 10ms);
    }
  }
  void stall(size_t device) {
    pool.lag[device] = 201ms;  // just past the limit
    pool.pass(20ms);
    pool.lag[device] = 0s;
    pool.pass(300ms);
  }

  // Those devices run for 10 ms in each 100.
  void starve(DeviceSet devices, Duration time) {
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(100ms)) {
      for (const size_t device : members(devices)) pool.paused_until[device] = pool.now() + 90ms;
    }
  }

  control::TestPool pool;
  unsigned changes = 0;
  Router router{pool, [this] { ++changes; }};
  std::vector<Task<>> askers;
};

TEST_F(LateDevices, OneThatAnswersSlowlyStaysLateUntilItIsQuickAgain) {
  begin(2);
  pool.lag[0] = 300ms;
  pool.pass(5s);
  EXPECT_EQ(router.prompt(), 0b10);
  EXPECT_EQ(changes, 1);
  pool.lag[0] = 0s;
  pool.pass(2600ms);
  EXPECT_EQ(router.prompt(), 0b11);
}

TEST_F(LateDevices, NoneIsLateWhileAllAreSlow) {
  begin(3);
  pool.lag = {100ms, 150ms, 200ms};
  pool.pass(500ms);
  changes = 0;
  pool.pass(5s);
  EXPECT_EQ(router.prompt(), 0b111);
  EXPECT_EQ(changes, 0);
  pool.down[1] = true;
  pool.pass(700ms);
  EXPECT_EQ(router.prompt(), 0b101);
}

TEST_F(LateDevices, NoneIsLateAsAllBecomeSlowTogether) {
  begin(3);
  changes = 0;
  pool.lag = {100ms, 100ms, 100ms};
  pool.pass(2s);
  EXPECT_EQ(changes, 0);
}

TEST_F(LateDevices, TwoThatDieTogetherAreBothLateAfterAStall) {
  begin(3);
  pool.down[0] = pool.down[1] = true;
  pool.pass(170ms);
  EXPECT_EQ(router.prompt(), 0b100);
}

TEST_F(LateDevices, ASlowOneBuysTheOthersNoPatience) {
  begin(3);
  pool.lag[0] = 300ms;
  pool.pass(2s);
  pool.down[1] = true;
  pool.pass(15ms);
  EXPECT_EQ(router.prompt(), 0b100);
}

TEST_F(LateDevices, OneStallIsForgivenAtOnceButASecondIsNot) {
  begin(2);
  stall(0);
  EXPECT_EQ(router.prompt(), 0b11);
  stall(0);
  EXPECT_EQ(router.prompt(), 0b10);
  pool.pass(2300ms);
  EXPECT_EQ(router.prompt(), 0b11);
}

TEST_F(LateDevices, OneThatKeepsPausingStaysLateThoughEachPauseIsShort) {
  begin(2);
  starve(0b01, 500ms);
  changes = 0;
  starve(0b01, 5s);
  EXPECT_EQ(router.prompt(), 0b10);
  EXPECT_EQ(changes, 0);
  pool.pass(2300ms);
  EXPECT_EQ(router.prompt(), 0b11);
}

TEST_F(LateDevices, OneWhoseQueueExplainsItsWaitsIsUsedAgainAfterEachAnswer) {
  begin(2);
  pool.lag[0] = 70ms;
  for (const bool crowded : {true, false}) {
    pool.crowded[0] = crowded;
    pool.pass(2s);
    changes = 0;
    pool.pass(2s);
    EXPECT_EQ(changes > 10, crowded);
  }
  EXPECT_EQ(router.prompt(), 0b10);
}

TEST_F(LateDevices, OneLongPauseIsForgivenAtOnce) {
  begin(2);
  pool.paused_until[0] = pool.now() + 300ms;
  pool.pass(15ms);
  EXPECT_EQ(router.prompt(), 0b10);
  pool.pass(290ms);
  EXPECT_EQ(router.prompt(), 0b11);
}

TEST_F(LateDevices, NoneIsLateWhileAllAreStarvedButOneThatDies) {
  begin(3);
  starve(0b111, 500ms);
  changes = 0;
  starve(0b111, 5s);
  EXPECT_EQ(changes, 0);
  pool.down[1] = true;
  starve(0b111, 400ms);
  EXPECT_EQ(router.prompt(), 0b101);
}

TEST_F(LateDevices, ASlowOneIsUsedWhenNoOtherAnswers) {
  begin(2);
  pool.lag[0] = 300ms;
  pool.pass(2s);
  pool.down[1] = true;
  pool.pass(3s);
  changes = 0;
  pool.pass(2s);
  EXPECT_EQ(router.prompt(), 0b01);
  EXPECT_EQ(changes, 0);
}

TEST_F(LateDevices, OneThatIsOnlyFarIsForgivenItsStalls) {
  begin(2);
  stall(0);
  pool.lag[0] = 201ms;
  pool.pass(20ms);
  pool.lag[0] = 30ms;
  pool.pass(3s);
  EXPECT_EQ(router.prompt(), 0b11);
}

}  // namespace
}  // namespace tenure::worker
