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

// Its first pieces lie on both sides of each small value, whose room then merges with nothing.
TEST(Store, ALargeValueGetsTheRoomBetweenItsOwnPieces) {
  constexpr uint64_t kAll = 32 * kBlockBytes;
  for (const uint64_t small : {100 << 10, 1 << 10}) {
    for (const uint64_t large : {kAll * 5 / 8, kAll * 7 / 8, kAll}) {
      TestCache cache;
      cache.supply.share = kAll / kBlockBytes;
      const uint64_t pairs = (kAll - kBlockBytes) / (small + (140 << 10));
      for (uint64_t key = 0; key < 2 * pairs; ++key)
        ASSERT_TRUE(cache.set(std::to_string(key), key % 2 == 0 ? 140 << 10 : small));
      for (uint64_t key = 1; key < 2 * pairs; key += 2)
        cache.index->touch(cache.find(std::to_string(key)).value().entry);
      EXPECT_TRUE(cache.set("large", large)) << small << " " << large;
      EXPECT_GE(cache.store->value_bytes(), kAll * 13 / 16) << small << " " << large;
    }
  }
}

}  // namespace
}  // namespace tenure::cache
