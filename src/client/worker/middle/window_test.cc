#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

// A link that carries about 200 claims of one block a second.
class ThinLink : public testing::Test {
 protected:
  ThinLink() {
    core.update(grant_on_new_devices(pool, 1, 64 * kSegmentBlocks));
    pool.round_trip = 100ms;
    pool.per_byte = 200us;
  }

  // Returns how many claims were granted in that time.
  int offer(int rate, Duration time) {
    const int before = granted;
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(Duration(1s) / rate)) {
      claim_blocks(core, {1}, 2s,
                   [this](const Result<WonBlocks>& result) { granted += result.ok() ? 1 : 0; });
    }
    return granted - before;
  }

  control::TestPool pool;
  WorkerCore core{pool};
  int granted = 0;
};

TEST_F(ThinLink, UnderOverloadTheCallersThatStillWaitAreServed) {
  offer(1000, 5s);
  EXPECT_GT(offer(1000, 5s), 5 * 100);
  pool.pass(4s);
  EXPECT_EQ(pool.rigs[0].record(0).owned, granted);
}

TEST_F(ThinLink, ALoadThatItCarriesIsServedWhole) {
  offer(100, 10s);
  pool.pass(2s);
  EXPECT_EQ(granted, 1000);
}

TEST_F(ThinLink, TheBacklogClearsAsSoonAsTheLinkDoes) {
  offer(1000, 5s);
  pool.round_trip = 1ms;
  pool.per_byte = {};
  EXPECT_GT(offer(1000, 1s), 1500);
}

// A rival takes the blocks that the worker has found, before its CAS arrives.
TEST(SlowRace, ALoserEvictsForASecondOnlyIfItsDeviceIsNearlyFull) {
  for (const BlockCount free : {100, 2000}) {
    control::TestPool pool;
    WorkerCore core(pool);
    core.update(grant_on_new_devices(pool, 1, 4096));
    const auto claim = [&](BlockCount blocks) {
      claim_blocks(core, {blocks}, 10s, [](const Result<WonBlocks>&) {});
    };
    claim(4096 - free);
    pool.pass(1s);
    pool.round_trip = 80ms;
    claim(1);
    pool.pass(100ms);
    device::Rig& rig = pool.rigs[0];
    const device::Client rival = rig.worker(1);
    for (uint32_t block = 0; block < 4096; ++block) {
      if (core.router().tenancy(0)->session.is_mine(Block{block})) rig.claim(rival, block);
    }
    pool.pass(500ms);
    ASSERT_GT(core.router().traffic().cases.missed, 0);
    EXPECT_EQ(core.lack(1, false), free == 100 ? 1 : 0);
    pool.pass(1s);
    EXPECT_EQ(core.lack(1, false), 0);
  }
}

}  // namespace
}  // namespace tenure::worker
