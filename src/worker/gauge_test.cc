#include "worker/gauge.h"

#include <gtest/gtest.h>

namespace tenure::worker {
namespace {

class GaugeTest : public testing::Test {
 protected:
  void look(BlockCount free) { gauge.end_look(gauge.begin_look(now += 100us), free); }
  Need need(BlockCount blocks) { return {blocks, now += 1us}; }

  Gauge gauge{1'000'000};
  Instant now;
};

TEST_F(GaugeTest, ACountFromBeforeTheClaimRefusesNothing) {
  look(3);
  const Need four = need(4);
  EXPECT_FALSE(gauge.lacks(four));
  look(4);
  EXPECT_FALSE(gauge.lacks(four));
  EXPECT_TRUE(gauge.lacks(four, 1));
}

TEST_F(GaugeTest, GivesWayOnlyToRivalsSeenDuringTheClaim) {
  look(100);
  look(90);
  const Need one = need(1);
  look(80);
  EXPECT_FALSE(gauge.gives_way(one));
  look(81);
  EXPECT_TRUE(gauge.gives_way(one));
}

TEST_F(GaugeTest, NeverGivesWayWithRoomToSpare) {
  const Need one{1, now, true};
  look(5000);
  look(4000);
  EXPECT_FALSE(gauge.gives_way(one) || gauge.wary());
}

TEST_F(GaugeTest, AWorkerIsNotItsOwnRival) {
  const Need one = need(1);
  look(100);
  gauge.count_own_claim(10);
  look(90);
  gauge.count_own_release(5);
  look(95);
  EXPECT_FALSE(gauge.gives_way(one));
}

TEST_F(GaugeTest, ALookThatWasSentAgainShowsNoRival) {
  const Need one = need(1);
  look(100);
  Gauge::Look overtaken = gauge.begin_look(now += 100us);
  gauge.count_own_release(5);
  overtaken.resent = true;
  gauge.end_look(overtaken, 105);
  look(105);
  EXPECT_FALSE(gauge.gives_way(one));
}

TEST_F(GaugeTest, SearchesOnceTheCountHasStoodStill) {
  look(100);
  look(100);
  EXPECT_TRUE(gauge.wary());
  for (int looks = 0; looks < 3; ++looks) look(100);
  EXPECT_FALSE(gauge.wary());
}

TEST_F(GaugeTest, AClaimThatGaveWayElsewhereTrustsOnlyARecentLook) {
  look(100);
  EXPECT_TRUE(gauge.gives_way({1, now + 1ms, true}));
  EXPECT_FALSE(gauge.gives_way({1, now + 10ms, true}));
}

}  // namespace
}  // namespace tenure::worker
