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

}  // namespace
}  // namespace tenure::worker
