#include "client/worker/back/fair_share.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

// As a real one does, it moves on between two readings.
struct RunningClock : control::TestPool {
  Instant now() const override { return time += 1ns; }
  mutable Instant time;
};

TEST(FairShare, FiguresMayLapseInTheMiddleOfAQuestion) {
  RunningClock pool;
  Router router(pool, [] {});
  router.update(grant_on_new_devices(pool, 1, kSegmentBlocks));
  const Demand demand(router, [] {});
  FairShare share(router, demand);
  for (Duration left = 0ns; left < 10ns; ++left) {
    share.follow({.shares = {7}}, pool.time);
    pool.time = share.figures_at() + kFiguresLast - left;
    EXPECT_EQ(share.allowance(1), left > 2ns ? 7 : FairShare::kNoLimit);
  }
}

}  // namespace
}  // namespace tenure::worker
