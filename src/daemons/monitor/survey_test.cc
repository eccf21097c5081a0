#include "daemons/monitor/survey.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>

namespace tenure::monitor {
namespace {

Word held_by(unsigned head, uint64_t incarnation = 1) {
  return {Owner::holder(Head{} + head, Incarnation{incarnation}, Slot{}), 1};
}

control::Heads live(size_t heads, uint64_t incarnation = 1) {
  return {.status = Status::kOk,
          .records = std::vector(heads, HeadRecord{.tenancy = {Incarnation{incarnation}, Standing::kLive}})};
}

TEST(PoolMap, ACellGoesToTheHeadWithMostOfIt) {
  PoolMap survey(8 * PoolMap::kMaxCells);
  const std::vector words = {held_by(1), held_by(1), held_by(2, 2), held_by(0), held_by(2, 2),
                             Word(),     held_by(2), Word(),        held_by(1)};
  survey.add(0, words.size(), words, live(3));
  EXPECT_EQ(survey.cells[0].owner, Head{2});
  EXPECT_EQ(survey.cells[0].owners_part, 3);
  EXPECT_EQ(survey.cells[0].used, 6);
  EXPECT_EQ(survey.cells[0].stale, 2);
  EXPECT_EQ(survey.cells[1].owners_part, 1);
  EXPECT_EQ(survey.cells[2].read, 0);
}

TEST(PoolMap, AnExtentSpansPiecesButNotDevices) {
  PoolMap survey(100);
  const std::vector words = {held_by(0), Word(), Word()};
  survey.add(0, 3, words, live(1));
  survey.add(3, 57, {}, live(1));
  survey.end_device();
  survey.add(60, 40, {}, live(1));
  survey.end_device();
  EXPECT_EQ(survey.largest_free, 59);
  EXPECT_EQ(survey.free_by_size[5], 99);
}

TEST(PoolMap, AgreesWithCountingBlockByBlock) {
  EXPECT_TRUE(rc::check([](const std::vector<bool>& taken, uint8_t first) {
    std::vector<Word> words;
    BlockCount run = 0;
    BlockCount longest = 0;
    for (const bool is_taken : taken) {
      words.push_back(is_taken ? held_by(0) : Word());
      run = is_taken ? 0 : run + 1;
      longest = std::max(longest, run);
    }
    PoolMap survey(4 * PoolMap::kMaxCells);
    survey.add(first, words.size(), words, live(1));
    survey.end_device();
    RC_ASSERT(survey.largest_free == longest);
    RC_ASSERT(std::reduce(survey.free_by_size.begin(), survey.free_by_size.end()) ==
              static_cast<BlockCount>(std::ranges::count(taken, false)));
  }));
}

}  // namespace
}  // namespace tenure::monitor
