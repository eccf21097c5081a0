#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "client/cache/testing.h"
#include "core/base/mutex.h"

namespace tenure::cache {
namespace {

TEST(Index, AValueIsHiddenUntilItsWriterFinishes) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", 1));
  const EntryRef reserved = cache.reserve("k", 2);
  EXPECT_EQ(cache.find("k")->size, 1);
  EXPECT_TRUE(cache.index->finish(reserved));  // with no step of the keeper's
  EXPECT_EQ(cache.find("k")->size, 2);
}

TEST(Index, StandsForNobodyOnceAnotherHasFoundItsFileGone) {
  const TempFolder folder;
  const std::filesystem::path path = folder.path() / "index";
  for (int round = 0; round < 20; ++round) {
    const std::unique_ptr<Index> index = Index::create(path);
    ASSERT_TRUE(index->stands());
    std::filesystem::remove(path);
    ASSERT_EQ(Index::map(path), nullptr);
    EXPECT_FALSE(index->stands());
  }
}

TEST(Index, AnEraseNeedsNoKeeperAndEndsSetsThatBeganBeforeIt) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", 1));
  const EntryRef reserved = cache.reserve("k", 2);
  EXPECT_TRUE(cache.index->erase(cache.name("k")));
  cache.index->finish(reserved);
  EXPECT_FALSE(cache.find("k"));
  EXPECT_FALSE(cache.index->erase(cache.name("k")));
}

TEST(Index, ASlowWriterDoesNotUndoALaterSet) {
  TestCache cache;
  const EntryRef slow = cache.reserve("k", 1);
  ASSERT_TRUE(cache.set("k", 2));
  cache.finish(slow);
  EXPECT_EQ(cache.find("k")->size, 2);
  cache.index->withdraw(cache.find("k")->entry);
  EXPECT_FALSE(cache.find("k"));
}

TEST(Index, AnEarlierValueStaysGoneIfItsReplacerDiedHalfWay) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", kBlockBytes));
  const EntryRef reserved = cache.reserve("k", 2);
  cache.index->touch(reserved);
  cache.index->entry(reserved.id()).state &= ~state::kWriting;  // only the first steps of finish()
  cache.store->abandon(reserved, Store::Stores::kMayLand);
  ASSERT_EQ(cache.find("k")->size, 2);
  cache.store->lose({{cache.index->entry(reserved.id()).piece.load().block()}});
  EXPECT_FALSE(cache.find("k"));
}

TEST(Index, TheKeeperFindsAnEraseWhoseUserDiedBeforeSayingSo) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", 1));
  cache.index->entry(cache.find("k")->entry.id()).state &= ~state::kValid;
  cache.store->tend();
  EXPECT_EQ(cache.store->block_count(), 0);
}

TEST(Index, AReaderKeepsAReplacedValueUntilItsRoomIsAllThereIs) {
  TestCache cache;
  cache.supply.share = 2;
  ASSERT_TRUE(cache.set("k", kBlockBytes));
  const EntryRef read = cache.find("k")->entry;
  ASSERT_TRUE(cache.index->begin_read(read) && cache.index->begin_read(read));
  ASSERT_TRUE(cache.set("k", kBlockBytes));
  EXPECT_TRUE(cache.index->end_read(read));
  ASSERT_TRUE(cache.set("other", 2 * kBlockBytes));
  EXPECT_FALSE(cache.index->end_read(read));
}

TEST(Index, ANewIndexRetiresTheOld) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", 1));
  EXPECT_TRUE(Index::open(cache.folder.path() / "index")->find(cache.name("k"), 1s));
  const auto next = Index::create(cache.folder.path() / "index");
  EXPECT_FALSE(cache.find("k"));
  EXPECT_FALSE(next->find(next->name_of("", "k"), 1s));
}

// Writers, each with keys of its own, and readers, with only the keeper's steps under a lock. A value is one
// word.
class Race : public testing::Test {
 protected:
  static constexpr size_t kKeys = 4;
  static constexpr uint64_t kSize = kBlockBytes / 4;

  // All in one bucket, so that every walk meets the other keys' removals.
  static HashedKey name(size_t key) { return {{0, key}}; }
  std::atomic<uint64_t>& word_at(const Location& location) {
    return pool_.at(location.runs[0].permit.block * 4 + location.runs[0].offset / kSize);
  }

  void set(size_t key, uint64_t serial) {
    EntryRef reserved;
    {
      const MutexLock lock(keeper_);
      reserved = cache_.store->reserve(name(key), kSize).value();
    }
    word_at(cache_.index->locate(reserved).value()) = serial * kKeys + key;
    cache_.index->finish(reserved);
    oldest_allowed_[key] = serial;
    const MutexLock lock(keeper_);
    cache_.store->settle(reserved);
    cache_.store->collect_erased();
  }

  // False for a miss. The value must be the key's, and no older than any that a set or a get has seen.
  bool get(size_t key) {
    while (true) {
      const uint64_t oldest = oldest_allowed_[key];
      const std::optional<Location> location = cache_.index->find(name(key), 1s);
      if (!location) return false;
      if (!cache_.index->begin_read(location->entry)) continue;
      const uint64_t word = word_at(*location);
      if (!cache_.index->end_read(location->entry)) continue;
      EXPECT_EQ(word % kKeys, key);
      EXPECT_GE(word / kKeys, oldest);
      uint64_t known = oldest;
      if (word / kKeys > known) oldest_allowed_[key].compare_exchange_strong(known, word / kKeys);
      return true;
    }
  }

  // Returns the misses.
  uint64_t run(bool with_erases) {
    for (size_t key = 0; key < kKeys; ++key) set(key, 1);
    std::atomic<uint64_t> misses = 0;
    std::vector<std::jthread> readers;
    for (unsigned seed = 0; seed < 3; ++seed) {
      readers.emplace_back([&, seed](const std::stop_token& stop) {
        for (std::minstd_rand random(seed + 1); !stop.stop_requested();)
          misses += get(random() % kKeys) ? 0 : 1;
      });
    }
    std::vector<std::jthread> writers;
    for (size_t first = 0; first < 2; ++first) {
      writers.emplace_back([&, first] {
        for (uint64_t serial = 2; serial < 20'000; ++serial) {
          const size_t key = first + serial % 2 * 2;
          set(key, serial);
          if (!with_erases || serial % 3 != 0) continue;
          EXPECT_TRUE(cache_.index->erase(name(key)));
          oldest_allowed_[key] = serial + 1;
        }
      });
    }
    writers.clear();
    readers.clear();
    return misses;
  }

  TestCache cache_;
  Mutex keeper_;
  std::array<std::atomic<uint64_t>, 32> pool_{};
  std::array<std::atomic<uint64_t>, kKeys> oldest_allowed_{};
};

TEST_F(Race, AKeyThatIsOnlyEverReplacedNeverMisses) { EXPECT_EQ(run(false), 0); }

TEST_F(Race, NoErasedOrReplacedValueComesBack) { run(true); }

TEST(Index, AnyOfThePoolsDevicesCanBeSilent) {
  TestCache cache;
  ASSERT_TRUE(cache.set("k", 1));
  const Location location = cache.find("k").value();
  cache.index->header().silences_used = kMaxDevices;
  EXPECT_TRUE(cache.index->find(cache.name("k"), 1s));
  cache.index->silence(kMaxDevices - 1).era = Era{location.runs[0].permit.era};
  cache.index->silence(kMaxDevices - 1).time = 2s;
  EXPECT_FALSE(cache.index->find(cache.name("k"), 1s));
  EXPECT_EQ(offsetof(IndexHeader, entries_used), 320) << "where 0.4.0 has it";
}

}  // namespace
}  // namespace tenure::cache
