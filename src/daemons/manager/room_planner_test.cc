#include "daemons/manager/room_planner.h"

#include <gtest/gtest.h>

#include "control/pool/fair_level.h"

namespace tenure::manager {
namespace {

class RoomPlannerTest : public testing::Test {
 protected:
  // A host with one worker, in slot 0, on the first device.
  HostUsage& add(BlockCount held, BlockCount wants = 0, bool cache = false) {
    HostUsage& host = usage.hosts.emplace_back(HostUsage{.head = static_cast<Head>(usage.hosts.size())});
    host.owned.resize(usage.devices.size());
    host.owned[0][0] = held;
    host.wants[0] = wants;
    host.caches[0] = cache;
    return host;
  }
  void plan() {
    for (size_t device = 0; device < usage.devices.size(); ++device) {
      BlockCount& free = usage.devices[device].free = usage.devices[device].blocks;
      for (const HostUsage& host : usage.hosts) {
        for (const BlockCount owned : host.owned[device]) free -= owned;
      }
    }
    plans = planner.plan(usage, now += 100ms);
  }
  BlockCount asked(unsigned head, size_t slot = 0, size_t device = 0) {
    return plans[device].asks[static_cast<Head>(head)][slot];
  }
  BlockCount ceiling(unsigned head, size_t device = 0) {
    return plans[device].ceilings.at(static_cast<Head>(head));
  }

  PoolUsage usage{.devices = {{900}}};  // too small for any slack
  RoomPlanner planner;
  std::vector<DevicePlan> plans;
  Instant now;
};

TEST(FairLevel, WhatModestHostsLeaveIsSharedByWeight) {
  using control::Appetite;
  EXPECT_EQ(control::fair_level(1000, std::array{Appetite{1000, 2}, Appetite{100}, Appetite{1000}}), 300);
  EXPECT_EQ(control::fair_level(1000, std::array{Appetite{900}, Appetite{100}}), std::nullopt);
}

TEST_F(RoomPlannerTest, AHostThatAloneWantsMoreIsNotLimited) {
  add(800, 1);
  add(100);
  plan();
  EXPECT_EQ(plans[0].kept, 0);
  EXPECT_TRUE(plans[0].asks.empty());
}

TEST_F(RoomPlannerTest, KeepsRoomForAHostBelowItsShareAndAsksTheMostOverFirst) {
  add(380);
  add(520);
  add(0, 10);
  plan();
  EXPECT_EQ(plans[0].kept, 10);
  EXPECT_EQ(std::tuple(ceiling(0), ceiling(1), ceiling(2)), std::tuple(300, 300, 300));
  EXPECT_EQ(std::tuple(asked(0), asked(1)), std::tuple(0, 10));
}

TEST_F(RoomPlannerTest, AsksTheNextIfTheMostOverNeverAnswersButNobodyBelowItsShare) {
  add(300);
  add(500);
  add(100);
  add(0, 10);
  plan();
  plan();
  EXPECT_EQ(std::tuple(asked(0), asked(1)), std::tuple(10, 0));
  for (int round = 0; round < 30; ++round) {
    plan();
    EXPECT_EQ(asked(2), 0);
  }
}

TEST_F(RoomPlannerTest, MakesNoRoomForAClaimThatWouldPassItsHostsShare) {
  add(900);
  add(0, 451);
  plan();
  EXPECT_EQ(plans[0].kept, 0);
  EXPECT_TRUE(plans[0].asks.empty());
}

TEST_F(RoomPlannerTest, KeepsNoSlackInTheWayOfAClaimOfTheWholePool) {
  usage.devices = {{2048}};
  add(0);
  add(0, 2048);
  for (int round = 0; round < 3; ++round) {
    plan();
    EXPECT_EQ(plans[0].kept, 0);
  }
}

TEST_F(RoomPlannerTest, TheRoomThatIsKeptForAHostDoesNotLimitIt) {
  usage.devices = {{2048}};
  add(2039, 2);
  add(0);
  plan();
  EXPECT_EQ(ceiling(0), 2048);
}

TEST_F(RoomPlannerTest, AsksForMoreRoomThanItKeepsFromOthers) {
  usage.devices = {{1'000'000}};
  add(1'000'000);
  add(0, 1);
  plan();
  usage.hosts[0].owned[0][0] = 950'000;
  usage.hosts[1].owned[0][0] = 50'000;
  plan();
  EXPECT_EQ(plans[0].kept, 7142);
  EXPECT_GE(asked(0), 100'000);
}

TEST_F(RoomPlannerTest, KeepsRoomForAHugeClaimOnlyIfItWaits) {
  usage.devices = {{1'000'000}};
  add(1'000'000);
  add(0, 20'000);
  plan();
  EXPECT_EQ(plans[0].kept, 7142);
  usage.hosts[1].waits = true;
  plan();
  EXPECT_EQ(plans[0].kept, 20'000);
}

TEST_F(RoomPlannerTest, RoomGrowsWithTheHostUntilItHasItsWeightedShare) {
  add(900);
  add(0, 1).weight = 2;
  for (int round = 0; round < 40; ++round) {
    EXPECT_TRUE(round < 12 || usage.hosts[1].owned[0][0] >= 570) << round;
    plan();
    const BlockCount given = asked(0);
    usage.hosts[0].owned[0][0] -= given;
    usage.hosts[1].owned[0][0] += given;
  }
  EXPECT_EQ(usage.hosts[1].owned[0][0], 600);
}

TEST_F(RoomPlannerTest, SharesAreOfTheWholePool) {
  usage.devices = {{450}, {450}};
  add(450);
  add(0, 1).owned[1][0] = 450;
  plan();
  EXPECT_EQ(plans[0].kept + plans[1].kept, 0);
}

TEST_F(RoomPlannerTest, KeepsRoomForTheClaimOnEveryDevice) {
  usage.devices = {{50}, {850}};
  add(47).owned[1][0] = 845;
  add(0, 8);
  plan();
  EXPECT_EQ(std::tuple(plans[0].kept, plans[1].kept), std::tuple(8, 8));
}

TEST_F(RoomPlannerTest, ACacheBelowItsShareYieldsToALiveClaimAndKeepsNoRoomFromIt) {
  add(800, 20);
  add(100, 1, true);
  plan();
  EXPECT_EQ(asked(1), 20);
  EXPECT_EQ(plans[0].kept, 0);
}

TEST_F(RoomPlannerTest, CachesShareFairlyAmongThemselves) {
  add(800, 1, true);
  add(100, 5, true);
  plan();
  EXPECT_EQ(std::tuple(asked(0), asked(1)), std::tuple(5, 0));
}

TEST_F(RoomPlannerTest, ACacheYieldsItsHostsQuotaToALiveClaimButNotToItself) {
  add(100, 1, true).quota = 100;
  plan();
  EXPECT_TRUE(plans[0].asks.empty());
  usage.hosts[0].wants[1] = 30;
  plan();
  EXPECT_EQ(asked(0), 30);
}

TEST_F(RoomPlannerTest, OnlyACacheIsAskedForWhatItsHostHoldsBeyondItsQuota) {
  add(100, 0, true).quota = 60;
  add(100).quota = 60;
  plan();
  EXPECT_EQ(std::tuple(asked(0), asked(1)), std::tuple(40, 0));
}

}  // namespace
}  // namespace tenure::manager
