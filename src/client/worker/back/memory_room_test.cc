#include "client/worker/back/memory_room.h"

#include <gtest/gtest.h>

namespace tenure::worker {
namespace {

// Of a budget of 256 whole blocks.
Backing with_written(BlockCount blocks) {
  return {.used = blocks * (kBlockBytes + 4096), .budget = 256 * kBlockBytes};
}

TEST(MemoryRoom, IsNoLimitUntilHalfOfTheBudgetIsUsed) {
  EXPECT_EQ(MemoryRoom(with_written(128), 128, 0, false).left(128, 1), std::nullopt);
}

TEST(MemoryRoom, OwesAMarginOnceAtTheBudget) {
  const MemoryRoom room(with_written(256), 256, 0, true);
  EXPECT_EQ(room.left(256, 1), -9);
  EXPECT_EQ(room.left(247, 1), 0);
  EXPECT_EQ(MemoryRoom(with_written(247), 247, 0, false).left(247, 1), 0);
}

TEST(MemoryRoom, OnlyStopsGrowthWhileWritesSucceed) {
  EXPECT_EQ(MemoryRoom(with_written(256), 100, 0, false).left(100, 4), 0);
}

TEST(MemoryRoom, OffersHalfOfWhatIsLeftBesideTheReserveOrElseOneClaim) {
  EXPECT_EQ(MemoryRoom(with_written(160), 160, 0, false).left(160, 1), 45);
  EXPECT_EQ(MemoryRoom(with_written(160), 180, 20, false).left(180, 1), 35);
  EXPECT_EQ(MemoryRoom(with_written(160), 160, 0, false).left(160, 60), 60);
}

TEST(MemoryRoom, AsksNothingForALargeClaimThatIsNotWritten) {
  EXPECT_EQ(MemoryRoom(with_written(247), 247, 0, false).left(247 + 8192, 1), 0);
  EXPECT_GE(MemoryRoom(with_written(247), 247 + 8192, 0, false).left(247 + 8192, 1), 0);
}

TEST(MemoryRoom, LeavesNoHopeIfOthersAloneExceedTheBudget) {
  EXPECT_LE(MemoryRoom(with_written(400), 100, 0, false).left(100, 1), -100);
}

}  // namespace
}  // namespace tenure::worker
