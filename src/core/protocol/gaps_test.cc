#include "core/protocol/gaps.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace tenure {
namespace {

using testing::ElementsAre;

constexpr Gaps kEmpty{kSegmentBlocks, kSegmentBlocks, 0, 0};

TEST(Gaps, JoinAcrossTheEndsOfSegments) {
  const std::vector<Gaps> segments{{3, 10, 40, 100}, kEmpty, {20, 0, 4, 50}, kEmpty};
  EXPECT_THAT(stretches_in(segments, Segment{2}, 5),
              ElementsAre(Stretch{1124, 40}, Stretch{1526, 542}, Stretch{2560, 512}));
}

TEST(Gaps, ARunTakesATightStretchBeforeAHighOne) {
  std::vector<Stretch> stretches{{0, 20}, {100, 30}, {1000, 5000}, {7000, 16}};
  EXPECT_EQ(cut_run(stretches, 17, 17, 1, 0), (Stretch{113, 17}));
  EXPECT_EQ(cut_run(stretches, 17, 68, 1, 0), (Stretch{0, 20}));
  EXPECT_EQ(cut_run(stretches, 17, 68, 1, 0), (Stretch{5932, 68}));
  EXPECT_EQ(cut_run(stretches, 5000, 5000, 1, 0), std::nullopt);
}

TEST(Gaps, WholeSegmentsKeepToTheSegmentsEnds) {
  std::vector<Stretch> stretches{{100, 800}, {1000, 1100}};
  EXPECT_EQ(cut_run(stretches, 512, 512, 512, 1), (Stretch{1024, 512}));
  EXPECT_EQ(cut_run(stretches, 512, 512, 512, 0), (Stretch{1536, 512}));
  EXPECT_EQ(cut_run(stretches, 512, 512, 512, 0), std::nullopt);
  EXPECT_EQ(cut_run(stretches, 512, 512, 1, 0), (Stretch{388, 512}));
}

RC_GTEST_PROP(Gaps, RunsNeverOverlapAndEndOnlyWhenNothingFits, ()) {
  std::vector<Stretch> stretches;
  std::vector<bool> free;
  for (const uint32_t blocks : *rc::gen::container<std::vector<uint32_t>>(rc::gen::inRange(0U, 200U))) {
    stretches.push_back({static_cast<uint32_t>(free.size()), blocks});
    free.resize(free.size() + blocks, true);
    free.push_back(false);
  }
  const uint32_t least = *rc::gen::inRange(5U, 50U);
  const uint32_t most = least + *rc::gen::inRange(0U, 50U);
  while (const auto run = cut_run(stretches, least, most, 1, *rc::gen::inRange(0U, 256U))) {
    RC_ASSERT(run->blocks >= least && run->blocks <= most);
    for (uint32_t block = run->first; block < run->first + run->blocks; ++block) {
      RC_ASSERT(static_cast<bool>(free.at(block)));
      free[block] = false;
    }
  }
  RC_ASSERT(std::search_n(free.begin(), free.end(), least, true) == free.end());
}

}  // namespace
}  // namespace tenure
