#include "daemons/manager/silence.h"

#include <gtest/gtest.h>

namespace tenure::manager {
namespace {

class SilenceTest : public testing::Test {
 protected:
  void attach(size_t heads) {
    poll.records.assign(heads, {.tenancy = {Incarnation{1}, Standing::kLive}});
    silence.observe(poll);
  }
  // Polls while all heads from `first_beating` on beat. Returns how many polls it took to fence any, or 0.
  int polls_to_fence(size_t first_beating, int most) {
    for (int polls = 1; polls <= most; ++polls) {
      poll.now += kPollInterval;
      for (HeadRecord& record : std::span(poll.records).subspan(first_beating)) {
        ++record.beat;
        record.heard_at = poll.now;
      }
      fences = silence.observe(poll);
      if (const auto news = silence.news()) {
        poll.header.managers[offsetof(control::ManagersBoard, watched) / sizeof(uint64_t)] =
            std::bit_cast<uint64_t>(*news);
      }
      if (!fences.empty()) return polls;
    }
    return 0;
  }

  control::Heads poll{.status = Status::kOk, .now = DeviceTime(1000s)};
  Silence silence;
  std::vector<Fence> fences;
};

TEST_F(SilenceTest, FencesAfterThreeSecondsOfPollsNamingTheBeatThatItSaw) {
  attach(2);
  EXPECT_EQ(polls_to_fence(0, 7), 0);
  EXPECT_EQ(polls_to_fence(1, 100), 30);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].head, Head{0});
  EXPECT_EQ(fences[0].beat, 7);
}

TEST_F(SilenceTest, AStallIsOneObservation) {
  attach(1);
  poll.now += 1h;
  EXPECT_EQ(polls_to_fence(1, 100), 30);
}

TEST_F(SilenceTest, AReconnectOrANewIncarnationStartsTheCountOver) {
  attach(1);
  EXPECT_EQ(polls_to_fence(1, 29), 0);
  silence.start_over();
  EXPECT_EQ(polls_to_fence(1, 29), 0);
  poll.records[0].tenancy = {Incarnation{2}, Standing::kLive};
  EXPECT_EQ(polls_to_fence(1, 100), 31);
}

TEST_F(SilenceTest, GraceHoldsUntilItsEnd) {
  attach(1);
  poll.records[0].grace_until = poll.now + 60s;
  EXPECT_EQ(polls_to_fence(1, 1000), 600);
}

TEST_F(SilenceTest, AnAgentGetsAWholeTimeoutToReconnectIfItsGraceEndedInTheDevicesOutage) {
  for (const bool manager_restarts : {false, true}) {
    silence = Silence();
    poll.header = {};
    attach(2);
    ASSERT_EQ(polls_to_fence(0, 1), 0);
    poll.records[0].grace_until = poll.now + 60s;
    // The other's silence leaves a long vigil on the device.
    for (int polls = 0; polls < 500; ++polls) polls_to_fence(2, 1);
    poll.now += 13s;
    silence.start_over();
    if (manager_restarts) silence = Silence();
    EXPECT_EQ(polls_to_fence(1, 100), 31);
  }
}

TEST_F(SilenceTest, HalfOfEightOrAllOfSevenIsNoMassSilence) {
  attach(8);
  EXPECT_EQ(polls_to_fence(4, 100), 30);
  silence.start_over();
  attach(7);
  EXPECT_EQ(polls_to_fence(7, 100), 30);
}

TEST_F(SilenceTest, MoreThanHalfOfEightGetThirtySeconds) {
  attach(8);
  EXPECT_EQ(polls_to_fence(5, 1000), 300);
  EXPECT_EQ(fences.size(), 5);
}

TEST_F(SilenceTest, AHostWhoseWorkersStandInCountsTowardsAMassSilence) {
  attach(8);
  poll.records[0].grace_until = poll.now + 5s;
  EXPECT_EQ(polls_to_fence(5, 1000), 300);
}

TEST_F(SilenceTest, HostsThatAreAwayByLeaveCountNeitherWay) {
  for (const auto& [silent, expected] : {std::pair(6, 30), std::pair(7, 300)}) {
    silence = Silence();
    poll.header = {};
    attach(8);
    for (HeadRecord& record : std::span(poll.records).first(4)) record.grace_until = poll.now + 60s;
    EXPECT_EQ(polls_to_fence(silent, 1000), expected);
  }
}

TEST_F(SilenceTest, ADeadHostHasThirtySecondsInAllThoughManagersKeepRestarting) {
  attach(3);
  ASSERT_EQ(polls_to_fence(0, 1), 0);
  for (int run = 0; run < 14; ++run) {
    ASSERT_EQ(polls_to_fence(run < 7 ? 1 : 2, 21), 0);
    silence = Silence();
    silence.observe(poll);
  }
  EXPECT_EQ(polls_to_fence(2, 21), 6);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].head, Head{0});
}

TEST_F(SilenceTest, StragglersAfterAMassSilenceGetAWholeTimeout) {
  attach(8);
  EXPECT_EQ(polls_to_fence(8, 100), 0);
  EXPECT_EQ(polls_to_fence(1, 100), 32);
}

TEST_F(SilenceTest, OneLateBeatBuysNoTime) {
  attach(8);
  EXPECT_EQ(polls_to_fence(4, 20), 0);
  EXPECT_EQ(polls_to_fence(0, 1), 0);
  EXPECT_EQ(polls_to_fence(4, 100), 30);
}

TEST_F(SilenceTest, AHostWhoseBeatsKeepComingLateGetsUpToTenSeconds) {
  attach(2);
  for (int gap = 0; gap < 5; ++gap) ASSERT_EQ(polls_to_fence(1, 10) + polls_to_fence(0, 1), 0);
  EXPECT_EQ(polls_to_fence(2, 100), 30);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].head, Head{1});
  EXPECT_EQ(polls_to_fence(1, 100), 70);
}

TEST_F(SilenceTest, WhileOverAnEighthKeepComingLateTheOthersGetThirtySeconds) {
  for (const auto& [heads, expected] : {std::pair(24, 30), std::pair(23, 300)}) {
    silence = Silence();
    attach(heads);
    int polls = -50;
    for (fences.clear(); fences.empty(); ++polls) {
      poll.records[0].beat += polls < 0 ? 1 : 0;
      polls_to_fence(polls % 10 == 0 ? 1 : 4, 1);
    }
    EXPECT_EQ(polls, expected);
  }
}

TEST_F(SilenceTest, ADeadHostHasThirtySecondsInAllThoughMostOthersKeepStalling) {
  attach(12);
  int polls = 0;
  for (; fences.empty() && polls < 1000; ++polls) polls_to_fence(polls % 25 < 20 ? 8 : 1, 1);
  EXPECT_EQ(polls, 300);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].head, Head{0});
}

TEST_F(SilenceTest, ADeadHostHasThirtySecondsInAllThoughTheLinkKeepsBreaking) {
  attach(2);
  for (int link = 0; link < 14; ++link) {
    silence.start_over();
    ASSERT_EQ(polls_to_fence(1, 21), 0);
  }
  silence.start_over();
  EXPECT_EQ(polls_to_fence(1, 21), 21);
}

}  // namespace
}  // namespace tenure::manager
