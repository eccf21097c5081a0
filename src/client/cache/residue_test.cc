#include <gtest/gtest.h>

#include <random>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

// Its memory has each value's one-letter key in all of that value's bytes.
class Wiping : public testing::Test, public TestCache {
 protected:
  static constexpr uint64_t kUnit = kBlockBytes / 64;

  bool write(char key, uint64_t units) {
    const EntryRef reserved = reserve({&key, 1}, units * kUnit);
    const std::optional<Location> location = reserved ? index->locate(reserved) : std::nullopt;
    if (!location) return false;
    index->for_each_piece(index->entry(reserved.id()), [&](ValuePiece piece) { fill(piece, key); });
    index->note_digest(*location, 1);
    finish(reserved);
    return true;
  }
  void erase(char key) {
    index->erase(name({&key, 1}));
    store->collect_erased();
  }
  void fill(ValuePiece piece, char with) {
    memory_.replace(piece.place() / kUnit, piece.length() / kUnit, piece.length() / kUnit, with);
  }
  // The last round's stores land, and the next begins. False if there is none.
  bool wipe() {
    for (const ValuePiece piece : under_way_) {
      fill(piece, '0');
      store->end_wipe(supply.era, piece, Store::Stores::kNone);
    }
    under_way_ = store->begin_wipes(supply.era);
    return !under_way_.empty();
  }

  std::string memory_ = std::string(supply.share * kBlockBytes / kUnit, '0');
  std::vector<ValuePiece> under_way_;
};

TEST_F(Wiping, ReachesAllOfEachDeletedValueAndNothingOfAnother) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::map<char, uint64_t> sizes;
  for (int step = 1; step <= 20000; ++step) {
    const char key = static_cast<char>('a' + random() % 16);
    if (std::exchange(sizes[key], 0) > 0) {
      erase(key);
    } else {
      ASSERT_TRUE(write(key, sizes[key] = 1 + random() % 20));
    }
    if (random() % 4 == 0) wipe();
    if (step % 50 != 0) continue;
    while (wipe()) continue;
    store->tend();
    for (BlockId id{}; raw(id) < supply.share; id = id + 1) {
      if (!supply.held.contains(id)) fill({id, 0, kBlockBytes}, '0');
    }
    for (const auto& [each, size] : sizes) ASSERT_EQ(std::ranges::count(memory_, each), size) << step;
  }
}

TEST_F(Wiping, IsAwaitedByASetThatWouldEvictAndByADrain) {
  supply.share = 1;
  ASSERT_TRUE(write('a', 60) && write('b', 4));
  erase('b');
  ASSERT_TRUE(wipe());
  EXPECT_FALSE(write('c', 4));
  EXPECT_TRUE(store->awaits_room() && store->has_writers(BlockId{}));
  EXPECT_FALSE(wipe());
  EXPECT_TRUE(write('c', 4));
  EXPECT_EQ(present("abc"), "ac");
}

TEST_F(Wiping, LeavesNoSliverThatMakesASetEvict) {
  supply.share = 1;
  ASSERT_TRUE(write('a', 55) && write('b', 9));
  erase('b');
  ASSERT_TRUE(wipe());
  EXPECT_FALSE(write('c', 9));
  EXPECT_FALSE(wipe());
  EXPECT_TRUE(write('c', 9));
  EXPECT_EQ(present("abc"), "ac");
}

TEST_F(Wiping, PassesOverWhatAnOldListNamesThatIsNotFree) {
  ASSERT_TRUE(write('a', 60));
  const ValuePiece rest{BlockId{}, 60 * kUnit, 4 * kUnit};
  store->adopt_unwiped({{{BlockId{}, 59 * kUnit, 2 * kUnit}, {BlockId{9}, 0, kUnit}, rest, rest}});
  EXPECT_EQ(store->begin_wipes(supply.era), std::vector{rest});
}

TEST_F(Wiping, ThatMayYetLandSpoilsItsRoom) {
  ASSERT_TRUE(write('a', 60) && write('b', 4));
  erase('b');
  store->end_wipe(supply.era, store->begin_wipes(supply.era).at(0), Store::Stores::kMayLand);
  ASSERT_TRUE(write('c', 4));
  EXPECT_EQ(std::ranges::count(memory_, 'b'), 4);
}

}  // namespace
}  // namespace tenure::cache
