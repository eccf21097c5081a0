#include <gtest/gtest.h>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

// The lender's thread may end the loan between the keeper's two calls.
TEST(Store, AwaitsTheRoomOfARecalledValueUntilItHasFreedIt) {
  for (const bool is_erased : {false, true}) {
    TestCache cache;
    cache.supply.share = 1;
    const auto reserve = [&](uint64_t key) {
      return cache.store->reserve({{key, key}, shared_id(1)}, kBlockBytes).value_or(EntryRef());
    };
    const EntryRef lent = reserve(1);
    cache.finish(lent);
    ASSERT_TRUE(cache.store->loans().lend(*cache.index, lent));
    if (is_erased) cache.index->withdraw(lent);
    cache.store->collect_erased();
    ASSERT_FALSE(reserve(2));
    cache.store->loans().take_back(std::array{lent.id()});
    EXPECT_TRUE(cache.store->awaits_room());
    EXPECT_TRUE(reserve(2));
    EXPECT_FALSE(cache.store->awaits_room());
  }
}

TEST(Store, PutsALargeValueIntoSmallGapsBeforeItEvicts) {
  TestCache cache;
  for (int key = 0; key < 256; ++key) ASSERT_TRUE(cache.set(std::to_string(key), 64 << 10));
  for (int key = 0; key < 256; key += 2) cache.index->erase(cache.name(std::to_string(key)));
  cache.store->collect_erased();
  EXPECT_TRUE(cache.set("large", 2 * kBlockBytes));
  EXPECT_EQ(cache.store->values(), 129);
}

}  // namespace
}  // namespace tenure::cache
