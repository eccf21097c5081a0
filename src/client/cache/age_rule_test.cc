#include "client/cache/age_rule.h"

#include <gtest/gtest.h>

#include <random>

namespace tenure::cache {
namespace {

AgeAdvice advice_for(size_t member, std::vector<AgeReport> all) {
  const AgeReport own = all[member];
  all.erase(all.begin() + static_cast<ptrdiff_t>(member));
  return advise(own, all);
}

TEST(AgeRule, AsksNothingWhileNobodyEvictsOrAllAreAlike) {
  for (const std::vector<AgeReport>& all : {
           std::vector<AgeReport>{{.age = 1h, .held = 100}, {.age = 1s, .held = 100}},
           {{.age = 60s, .held = 10, .pace = 1}, {.age = 63s, .held = 190, .pace = 19}},
           {{.age = 1h, .held = 10, .pace = 1}},
       }) {
    for (size_t member = 0; member < all.size(); ++member) {
      EXPECT_FALSE(advice_for(member, all).horizon);
      EXPECT_EQ(advice_for(member, all).sheds, 0);
    }
  }
}

TEST(AgeRule, TheColdestShedWhatTheWritersStore) {
  const std::vector<AgeReport> all{{.age = 10s, .held = 100, .pace = 6},
                                   {.age = 100s, .held = 100},
                                   {.age = 1000s, .held = 100},
                                   {.age = 990s, .held = 200, .pace = 50}};
  EXPECT_TRUE(advice_for(0, all).is_fed);
  EXPECT_FALSE(advice_for(1, all).horizon);
  EXPECT_DOUBLE_EQ(advice_for(2, all).sheds, 2);
  EXPECT_DOUBLE_EQ(advice_for(3, all).sheds, 4);
}

TEST(AgeRule, NoMemberGivesUpAValueThatIsYoungerThanAWritersVictim) {
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    std::vector<AgeReport> all(1 + random() % 6);
    Duration youngest = Duration::max();
    double pace = 0;
    for (AgeReport& member : all) {
      member = {.age = 1ms * (random() % (1U << random() % 31)),
                .held = static_cast<uint32_t>(random() % 1000),
                .pace = static_cast<float>(random() % 2 * (random() % 100))};
      if (member.pace > 0) youngest = std::min(youngest, member.age);
      pace += member.pace;
    }
    double shed = 0;
    for (size_t member = 0; member < all.size(); ++member) {
      const AgeAdvice advice = advice_for(member, all);
      EXPECT_GE(advice.horizon.value_or(youngest), youngest);
      EXPECT_TRUE(advice.sheds == 0 || (advice.horizon && !advice.is_fed));
      shed += advice.sheds;
    }
    EXPECT_LE(shed, pace + 1e-6);
  }
}

// An idle member with 1,000 blocks, beside one writer.
class Accounts : public testing::Test {
 protected:
  Accounts() { look(); }
  AgeAccount::Dues look() {
    return account.follow({.age = 1h, .held = 1000}, {{{Head{1}, writer, {7}}}, free});
  }
  BlockCount ask(uint32_t blocks) {
    writer.pace = static_cast<float>(blocks);
    writer.overflow += blocks;
    return look().blocks;
  }

  AgeAccount account{Head{0}};
  AgeReport writer{.age = 1s, .held = 280, .overflow = 1};
  BlockCount free = 0;
};

TEST_F(Accounts, OweEachBlockOnceAndOnlyWhereTheWriterIs) {
  EXPECT_TRUE(look().eras.empty());
  EXPECT_EQ(ask(30), 30);
  for (int again = 0; again < 8; ++again) EXPECT_EQ(look().blocks, 0);
  EXPECT_EQ(look().eras, std::set<uint64_t>{7});
  writer.overflow += 10;  // in a report that was missed
  EXPECT_EQ(ask(5), 15);
}

TEST_F(Accounts, OweNothingThatLiesFreeOrIsNoLongerWanted) {
  free = 40;  // of which the shares may keep 20
  EXPECT_EQ(ask(30), 10);
  EXPECT_EQ(ask(20), 0);
  free = 0;
  writer.overflow += 100;
  EXPECT_EQ(ask(0), 0);
  writer.overflow += 100;
  account.forget();
  EXPECT_EQ(ask(5), 5);
}

TEST_F(Accounts, GoOnClaimingBesideMuchFreeRoom) {
  free = 500;
  EXPECT_EQ(ask(300), 0);
  EXPECT_FALSE(look().advice.horizon);
  EXPECT_TRUE(look().eras.empty());
}

TEST_F(Accounts, OweAnOlderKeeperWhatItGrowsByAndNotItsPace) {
  writer = {.age = 1s, .held = 10};
  look();
  writer = {.age = 1s, .held = 280, .pace = 500};
  EXPECT_EQ(look().blocks, 1);
  writer.held += 9;
  EXPECT_EQ(look().blocks, 10);
  free = 21;
  EXPECT_EQ(look().blocks, 0);
}

// The part of ten minutes in which a writer asks, if it gets that part of what it asks for.
double time_asking(double gets) {
  Feeding feeding;
  double held = 10;
  int asking = 0;
  for (Instant now{}; now < Instant() + 10min; now += 250ms) {
    if (!feeding.may_ask(now)) continue;
    feeding.note({.held = static_cast<uint32_t>(held), .pace = 10}, {.is_fed = true, .all_held = 1000}, now);
    held += 10 * gets;
    ++asking;
  }
  return asking / 2400.0;
}

TEST(Feeding, AWriterThatCannotGrowSeldomAsks) {
  EXPECT_EQ(time_asking(0.3), 1);
  EXPECT_LT(time_asking(0), 0.05);
}

}  // namespace
}  // namespace tenure::cache
