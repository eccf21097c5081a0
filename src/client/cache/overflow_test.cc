#include "client/cache/overflow.h"

#include <gtest/gtest.h>

namespace tenure::cache {
namespace {

constexpr NamespaceId kOne{1};
constexpr NamespaceId kOther{2};

class Overflows : public testing::Test {
 protected:
  // In blocks, a tick later.
  uint64_t take() {
    now += 250ms;
    return overflow.take(now, [this](NamespaceId space) {
      return (space == kOne ? left : 1000) * kBlockBytes;
    }) / kBlockBytes;
  }
  void claim(int blocks) {
    while (blocks-- > 0) overflow.claimed(kOne, now);
  }

  Overflow overflow;
  Instant now = Instant() + 1h;
  uint64_t left = 1000;  // of the first namespace's limit
};

TEST_F(Overflows, AskOnceForWhatWasEvicted) {
  overflow.evicted(kOne, 5 * kBlockBytes, now);
  EXPECT_EQ(take(), 5);
  EXPECT_TRUE(overflow.is_short(now));
  for (int tick = 0; tick < 4; ++tick) EXPECT_EQ(take(), 0);
  EXPECT_FALSE(overflow.is_short(now));
}

TEST_F(Overflows, AskAgainOnlyForWhatTheyAskedForAndHaveUsed) {
  claim(50);
  EXPECT_EQ(take(), 0);
  overflow.evicted(kOne, 5 * kBlockBytes, now);
  EXPECT_EQ(take(), 5);
  claim(3);
  EXPECT_EQ(take(), 3);
  claim(100);
  EXPECT_EQ(take(), 5);
}

TEST_F(Overflows, AskForNoMoreThanALimitLeavesRoomFor) {
  left = 20;
  uint64_t asked = 0;
  for (int tick = 0; tick < 6; ++tick) {
    overflow.evicted(kOne, 100 * kBlockBytes, now);
    overflow.evicted(kOther, kBlockBytes, now);
    asked += take();
  }
  EXPECT_EQ(asked, 20 + 6);
}

TEST_F(Overflows, OfASetThatWaitsAskOnceUnlessNoRoomComes) {
  std::vector<uint64_t> asked;
  for (int tick = 0; tick < 10; ++tick) {
    overflow.waits(kOne, 2 * kBlockBytes + 1, now);
    asked.push_back(take());
  }
  EXPECT_EQ(asked, (std::vector<uint64_t>{3, 0, 0, 0, 0, 0, 0, 0, 0, 3}));
}

}  // namespace
}  // namespace tenure::cache
