#include "worker/survey.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "worker/stock.h"

namespace tenure::worker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A negative count of free blocks means that the segment is somebody's home.
Survey survey_of(const std::vector<int>& free_counts) {
  Survey survey;
  for (const int count : free_counts) {
    const auto free = static_cast<uint16_t>(std::abs(count));
    survey.sites.push_back({.free = free, .empty = free == kSegmentBlocks, .taken = count < 0});
  }
  return survey;
}

std::vector<Segment> choose(const std::vector<int>& free_counts, BlockCount wanted) {
  return choose_homes(survey_of(free_counts), wanted, 0, 0);
}

TEST(ChooseHomes, TheFullestWorthwhileSegmentComesFirst) {
  EXPECT_THAT(choose({400, 100, 512, 20, 200}, 250), ElementsAre(Segment{1}, Segment{4}));
}

TEST(ChooseHomes, EmptySegmentsOpenFromTheLowEndWhilePlentiful) {
  EXPECT_THAT(choose({20, 512, 512, 512}, 1), ElementsAre(Segment{1}));
}

TEST(ChooseHomes, TheLastEmptySegmentsAreKept) {
  std::vector<int> counts(20, 0);
  counts[3] = 512;
  counts[7] = 20;
  EXPECT_THAT(choose(counts, 1), ElementsAre(Segment{7}));
  EXPECT_THAT(choose(counts, 21), ElementsAre(Segment{7}, Segment{3}));
}

TEST(ChooseHomes, OthersHomesAreTheLastResort) {
  EXPECT_THAT(choose({-100, 1}, 1), ElementsAre(Segment{1}));
  EXPECT_THAT(choose({-100, 1}, 2), ElementsAre(Segment{1}, Segment{0}));
}

TEST(FairHelping, ShrinksAsSegmentsBecomeHomes) {
  EXPECT_EQ(fair_helping(survey_of({9, 9, 9, 9}), 100), 100);
  EXPECT_EQ(fair_helping(survey_of({-9, 9, -9, -9}), 100), 26);
  EXPECT_EQ(fair_helping(survey_of({-9, -9}), 100), 1);
  EXPECT_EQ(fair_helping(survey_of({}), 0), 0);
}

TEST(ChooseHomes, ScatteredClaimsAndRunsKeepToTheirOwnSegments) {
  Survey survey = survey_of({300, 20, 400});
  survey.sites[0].home = Home::of_runs();
  EXPECT_THAT(choose_homes(survey, 1, 999, 0), ElementsAre(Segment{2}, Segment{1}));
  EXPECT_THAT(likely_spans(survey, 17, Manners::kKeepOut), ElementsAre(Span{Segment{0}, 1}));
}

TEST(ChooseHomes, ReadingAheadTakesOverOnlyARoomyHome) {
  EXPECT_THAT(choose_homes(survey_of({-100, 3, -300, -400}), 0, 999, 0), ElementsAre(Segment{2}));
  EXPECT_THAT(choose_homes(survey_of({-100, 3}), 0, 999, 0), IsEmpty());
}

TEST(EmptySpan, TheShortestStretchThatFitsIsUsed) {
  const Survey survey = survey_of({512, 512, 512, 0, 512, 512, 3, 512});
  EXPECT_EQ(empty_span(survey, 512, Manners::kKeepOut), (Span{Segment{7}, 1}));
  EXPECT_EQ(empty_span(survey, 513, Manners::kKeepOut), (Span{Segment{4}, 2}));
  EXPECT_EQ(empty_span(survey, 1537, Manners::kKeepOut), std::nullopt);
}

RC_GTEST_PROP(Spans, EveryRunThatExistsIsCovered, ()) {
  const auto first = *rc::gen::inRange<uint32_t>(0, 1500);
  const auto count = *rc::gen::inRange<uint32_t>(2, 1500);
  std::vector<int> free(6);
  for (uint32_t block = first; block < first + count; ++block) ++free[block / kSegmentBlocks];
  for (int& blocks : free) blocks = std::min<int>(kSegmentBlocks, blocks + *rc::gen::inRange(0, 200));
  const Survey survey = survey_of(free);

  const auto covers = [&](const Span& span) {
    return raw(span.first) * kSegmentBlocks <= first &&
           first + count <= (raw(span.first) + span.count) * kSegmentBlocks;
  };
  RC_ASSERT(empty_span(survey, count, Manners::kTakeOver).has_value() ||
            std::ranges::any_of(likely_spans(survey, count, Manners::kTakeOver), covers));
}

Stock::Shelf shelf_of(const std::vector<uint32_t>& blocks, bool for_runs = false) {
  Stock::Shelf shelf{.segment = segment_of(Block{blocks.front()}),
                     .home = Home(Head{1}, Slot{}, DeviceTime(1h)),
                     .for_runs = for_runs};
  for (const uint32_t block : blocks) shelf.free.insert(shelf.free.begin(), {Block{block}});
  return shelf;
}

std::vector<uint32_t> numbers(const Entries& entries) {
  std::vector<uint32_t> blocks;
  for (const Entry& entry : entries) blocks.push_back(raw(entry.block));
  return blocks;
}

TEST(Stock, ABareShelfIsLeft) {
  Stock stock;
  stock.put(shelf_of({1, 5}));
  stock.put(shelf_of({512, 513}));
  Entries taken;
  stock.take(3, taken);
  EXPECT_THAT(numbers(taken), ElementsAre(1, 5, 512));
  EXPECT_THAT(stock.take_left(), ElementsAre(testing::Field(&Stock::Shelf::segment, Segment{0})));
  stock.put_back(taken[0], Stock::Keep::kInHomes);
  stock.put_back(taken[2], Stock::Keep::kInHomes);
  EXPECT_EQ(stock.size(), 2);
}

TEST(Stock, ARunMayCrossSegments) {
  Stock stock;
  stock.put(shelf_of({512, 513, 515}, true));
  stock.put(shelf_of({508, 510, 511}, true));
  Entries taken;
  EXPECT_FALSE(stock.take_run(5, taken));
  EXPECT_TRUE(stock.take_run(4, taken));
  EXPECT_THAT(numbers(taken), ElementsAre(510, 511, 512, 513));
  EXPECT_FALSE(stock.has_run(2));
  EXPECT_EQ(stock.size(), 0);
}

}  // namespace
}  // namespace tenure::worker
