#include "core/protocol/fairness.h"

#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

// Head 0 holds 90 blocks of 100, and may have 50. Six are kept for others.
class FairnessTest : public testing::Test, protected Rig {
 protected:
  FairnessTest() : Rig({.blocks = 100}) {
    EXPECT_EQ(claim(over, 0, 90), Status::kOk);
    EXPECT_EQ(manager.store(ceiling_at(layout, Head{0}), 50 + 1), Status::kOk);
    EXPECT_EQ(manager.store(kept_room_at(layout), DatedCount(kStart, 6).bits()), Status::kOk);
  }

  Client over = worker(0);
  Client under = worker(1);
};

TEST_F(FairnessTest, OnlyAHeadWithinItsShareGetsTheRoomThatIsKept) {
  EXPECT_EQ(claim(over, 90, 4), Status::kOk);
  EXPECT_EQ(claim(over, 94), Status::kQuota);
  EXPECT_EQ(claim(under, 94, 6), Status::kOk);
  EXPECT_EQ(header().rejections, 0);
}

TEST_F(FairnessTest, TheLimitLapsesUnlessAManagerRenewsIt) {
  EXPECT_EQ(claim(over.at(kStart + DatedCount::kLasts - 1ms), 90, 10), Status::kQuota);
  EXPECT_EQ(claim(over.at(kStart + DatedCount::kLasts), 90, 10), Status::kOk);
}

TEST_F(FairnessTest, AWorkerWritesOnlyItsOwnWant) {
  EXPECT_EQ(over.store(want_at(layout, Head{0}, Slot{0}), 1), Status::kOk);
  EXPECT_EQ(over.store(want_at(layout, Head{0}, Slot{1}), 1), Status::kDenied);
  EXPECT_EQ(over.store(want_at(layout, Head{1}, Slot{0}), 1), Status::kDenied);
  EXPECT_EQ(over.store(ceiling_at(layout, Head{0}), 0), Status::kDenied);
  EXPECT_EQ(over.store(kept_room_at(layout), 0), Status::kDenied);
}

}  // namespace
}  // namespace tenure::device
