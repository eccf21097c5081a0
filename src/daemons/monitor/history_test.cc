#include "daemons/monitor/history.h"

#include <gtest/gtest.h>

namespace tenure::monitor {
namespace {

class HistoryTest : public testing::Test {
 protected:
  void poll_at(Duration now) {
    poll_.now = DeviceTime(now);
    history_.observe({&poll_, 1});
  }
  void fence(Duration at, BlockCount lost) {
    HeadRecord& record = poll_.records[0];
    record.cause = raw(FenceCause::kSilence);
    record.fenced_at = DeviceTime(at);
    record.lost = lost;
    record.stale += lost;
    ++record.fences;
  }
  void sweep(Duration at) {
    poll_.records[0].stale = 0;
    poll_.records[0].cleared_at = DeviceTime(at);
  }
  uint64_t fences_counted() { return history_.devices[0].fences[FenceCause::kSilence]; }

  control::Heads poll_{.status = Status::kOk, .id = DeviceId{1}, .records = std::vector<HeadRecord>(1)};
  History history_;
};

TEST_F(HistoryTest, EachOfTwoFencesWaitsUntilAllIsFree) {
  poll_at(1s);
  fence(2s, 5);
  poll_at(3s);
  fence(14s, 7);
  poll_at(15s);
  EXPECT_EQ(history_.devices[0].longest_wait, 13s);
  sweep(16s);
  poll_at(17s);
  poll_at(18s);
  EXPECT_EQ(fences_counted(), 2);
  EXPECT_EQ(history_.devices[0].longest_wait, 0s);
  EXPECT_EQ(history_.fence_to_free.sum, 14 + 2);
  EXPECT_EQ(history_.fence_to_free.buckets[30], 1);
}

TEST_F(HistoryTest, TwoFencesBetweenPollsCountAsTwo) {
  poll_at(1s);
  fence(2s, 5);
  fence(3s, 0);
  poll_at(4s);
  EXPECT_EQ(fences_counted(), 2);
}

TEST_F(HistoryTest, WhatCameBeforeTheFirstPollIsShownButNotCounted) {
  fence(2s, 5);
  sweep(3s);
  poll_.header.rejections = 9;
  poll_at(4s);
  ASSERT_EQ(history_.fences.size(), 1);
  EXPECT_EQ(history_.fences[0].freed_at, DeviceTime(3s));
  EXPECT_EQ(fences_counted(), 0);
  EXPECT_EQ(history_.fence_to_free.sum, 0);
  EXPECT_TRUE(history_.rejections.empty());
}

TEST_F(HistoryTest, NewMemoryCountsFromZeroAndOwesNoSweep) {
  poll_.header.rejections = 9;
  fence(1s, 5);
  poll_at(2s);
  poll_ = {.status = Status::kOk, .id = DeviceId{2}, .header = {.rejections = 2}};
  poll_at(30s);
  EXPECT_EQ(history_.devices[0].longest_wait, 0s);
  ASSERT_EQ(history_.rejections.size(), 1);
  EXPECT_EQ(history_.rejections[0].count, 2);
}

TEST_F(HistoryTest, RejectionsAreKeptBySecondAndWithinBounds) {
  for (size_t tick = 0; tick < 30 * History::kKept; ++tick) {
    ++poll_.header.rejections;
    poll_at(tick * 100ms);
  }
  EXPECT_EQ(history_.rejections.size(), History::kKept);
  EXPECT_EQ(history_.rejections[0].count, 10);
}

}  // namespace
}  // namespace tenure::monitor
