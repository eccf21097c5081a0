#include "client/cache/homes.h"

#include <gtest/gtest.h>

#include <random>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

TEST(Homes, AGroupJoinsItsNamesakesOrElseTheOneThatItIsTheFirstToFollow) {
  Homes homes;
  homes.note({.group = 1}, Era{7});
  EXPECT_EQ(homes.find({.group = 2, .after = 1}), Era{7});
  homes.note({.group = 2, .after = 1}, Era{7});
  EXPECT_EQ(homes.find({.group = 3, .after = 1}), std::nullopt);
  EXPECT_EQ(homes.find({.group = 2, .after = 1}), Era{7});
  EXPECT_EQ(homes.find({.group = 1}), Era{7});
}

class TwoDevices : public testing::Test, public TestCache {
 protected:
  static constexpr uint64_t kPage = 658'432;

  TwoDevices() { supply.second_era = Era{2}; }

  // Returns the devices on which the batch lies.
  std::set<uint64_t> set_batch(uint64_t pages, Home& home) {
    std::set<uint64_t> eras;
    home.bytes = pages * kPage;
    while (pages-- > 0) {
      const EntryRef page = store->reserve(name(std::to_string(++keys_)), kPage, &home).value_or(EntryRef());
      EXPECT_TRUE(page);
      for (const PermitRun& run : index->locate(page).value_or(Location()).runs) eras.insert(run.permit.era);
      finish(page);
    }
    return eras;
  }

  uint64_t keys_ = 0;
};

TEST_F(TwoDevices, InAFullCacheNearlyEveryPromptLiesOnOneAndLittleIsIdle) {
  supply.share = 1024;
  std::mt19937 random(1);
  std::map<std::set<uint64_t>, int> prompts;
  for (int prompt = 0; prompt < 1000; ++prompt) {
    Home home;
    std::set<uint64_t> eras;
    for (int turn = 0; turn < 3; ++turn) eras.merge(set_batch(1 + random() % 16, home));
    ++prompts[eras];
    EXPECT_TRUE(prompt < 200 || store->value_bytes() > supply.share * kBlockBytes * 9 / 10);
  }
  EXPECT_GT(prompts[{1}], 400);
  EXPECT_GT(prompts[{2}], 400);
  EXPECT_LT((prompts[{1, 2}]), 20);
  for (uint64_t key = keys_; key > keys_ - store->values(); --key) ASSERT_TRUE(find(std::to_string(key)));
}

TEST_F(TwoDevices, AnEndlessPromptGetsTheWholeCache) {
  supply.share = 64;
  Home home;
  for (int batch = 0; batch < 20; ++batch) set_batch(10, home = {});
  for (int batch = 0; batch < 100; ++batch) set_batch(10, home);
  EXPECT_GT(store->value_bytes(), supply.share * kBlockBytes * 9 / 10);
}

TEST_F(TwoDevices, ABatchEvictsNothingWhileEveryNamespaceIsWellWithinItsCapacity) {
  supply.share = 1024;
  store->set_capacities({{index->id_of(""), 4 * kBlockBytes}, {index->id_of("large"), 64 * kBlockBytes}});
  Home home{Era{1}};
  set_batch(3, home);
  // A block that is empty for now counts towards the sum of the capacities.
  const auto put_elsewhere = [this](int key, std::string_view name_space) {
    Home other{Era{2}, kBlockBytes};
    finish(store->reserve(name(std::to_string(-key), name_space), kBlockBytes, &other).value_or(EntryRef()));
  };
  for (int key = 1; key <= 64; ++key) put_elsewhere(key, "large");
  for (int key = 1; key <= 3; ++key) put_elsewhere(key, "");
  for (int key = 1; key <= 3; ++key) index->erase(name(std::to_string(-key)));
  store->collect_erased();
  set_batch(6, home);
  EXPECT_EQ(store->values(), 3 + 64 + 6);
}

TEST_F(TwoDevices, ABatchLeavesASilentHomeAndEvictsNothingWhileItCanGrow) {
  Home home;
  const std::set<uint64_t> first = set_batch(2, home);
  store->set_silent(Era{*first.begin()}, true);
  EXPECT_NE(set_batch(2, home), first);
  EXPECT_EQ(store->values(), 4);
}

}  // namespace
}  // namespace tenure::cache
