#include <gtest/gtest.h>

#include <ranges>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

constexpr uint64_t kPage = kBlockBytes / 4;
constexpr NamespaceId kShared = shared_id(1);

struct FullCache : TestCache {
  // The first values of all blocks are the coldest, then the second ones, and so on. So evicting in order
  // empties no block.
  void fill(BlockCount blocks, bool shares_every_other = false) {
    supply.share = blocks;
    for (uint64_t page = 0; page < 4 * blocks; ++page) {
      names.push_back(shares_every_other && page % 2 == 0 ? HashedKey{{page + 1, 1}, kShared}
                                                          : name(std::to_string(page)));
      ASSERT_TRUE(put(names.back()));
    }
    std::vector<HashedKey> by_use;
    for (uint64_t place = 0; place < 4; ++place) {
      for (uint64_t page = place; page < names.size(); page += 4) by_use.push_back(names[page]);
    }
    names = by_use;
    for (const HashedKey& each : names) index->touch(locate(each).value().entry);
  }
  bool put(const HashedKey& key, uint64_t size = kPage) {
    const std::optional<EntryRef> reserved = store->reserve(key, size);
    if (reserved) finish(*reserved);
    return reserved.has_value();
  }
  std::optional<Location> locate(const HashedKey& key) const { return index->find(key, 1s); }
  // How many of the coldest have gone, or -1 if any other has.
  int64_t lost() const {
    const auto is_there = [this](const HashedKey& each) { return locate(each).has_value(); };
    const auto first = std::ranges::find_if(names, is_there);
    return std::all_of(first, names.end(), is_there) ? first - names.begin() : -1;
  }

  std::vector<HashedKey> names;  // the coldest first
};

TEST(Debts, CostExactlyTheColdestValuesThatFillTheBlocks) {
  for (const BlockCount blocks : {1, 5, 40, 63}) {
    FullCache cache;
    cache.fill(64, true);
    cache.store->owe({.to = Debt::To::kShare, .blocks = blocks});
    cache.pay();
    EXPECT_EQ(cache.supply.held.size(), 64 - blocks);
    EXPECT_EQ(cache.lost(), 4 * blocks);
  }
}

TEST(Debts, ThatLapseHaveCostLittleMoreThanWasPaid) {
  FullCache cache;
  cache.fill(64);
  cache.store->owe({.to = Debt::To::kShare, .blocks = 40});
  cache.store->choose_blocks();
  cache.store->forgive(Debt::To::kShare);
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 64);
  EXPECT_EQ(cache.lost(), 4 * 4);
}

TEST(Debts, ToTwoRequestsAddUp) {
  FullCache cache;
  cache.fill(16);
  for (int request = 0; request < 2; ++request) cache.store->owe({.to = Debt::To::kRequest, .blocks = 3});
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 10);
}

TEST(Debts, TakeTheRoomOfErasedValuesFirst) {
  FullCache cache;
  cache.fill(1024);
  for (int count = 0; count < 16; ++count) {
    cache.index->erase(cache.names[3072 + 64 * (15 - count)]);
    cache.names.erase(cache.names.begin() + 3072 + 64 * (15 - count));
  }
  cache.store->owe({.to = Debt::To::kShare, .blocks = 4});
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 1020);
  EXPECT_EQ(cache.lost(), 0);
}

TEST(Debts, ForAPlaceCostOnlyWhatThePoolHasNoRoomFor) {
  for (const BlockCount free : {0, 2, 6}) {
    FullCache cache;
    cache.fill(16);
    cache.supply.most_granted = 16 + free;
    const auto is_wanted = [](BlockId id) { return raw(id) < 6; };
    cache.store->owe({.to = Debt::To::kPlace, .blocks = 6, .will_do = is_wanted, .may_claim = true});
    cache.pay();
    EXPECT_TRUE(std::ranges::none_of(cache.supply.held | std::views::keys, is_wanted));
    EXPECT_EQ(cache.lost(), 4 * (6 - free));
  }
}

TEST(Debts, ToARollMoveSharedValuesOutAndLeavePrivateOnes) {
  FullCache cache;
  cache.fill(8, true);
  const auto is_last = [](BlockId id) { return raw(id) == 7; };
  cache.store->owe({Debt::To::kRoll, 1, is_last, {.among = Victims::Among::kShared}});
  cache.pay();
  EXPECT_FALSE(cache.store->has_debts() || cache.store->has_shared_values_in(BlockId{7}));
  EXPECT_EQ(cache.supply.held.size(), 8);
  EXPECT_EQ(cache.lost(), 2);
}

TEST(Debts, WaitForASetThatReplacesAValueUnlessItsWriterIsPaused) {
  FullCache cache;
  cache.fill(8);
  const HashedKey hottest = cache.names.back();
  const EntryRef replacing = cache.store->reserve(hottest, kPage).value();
  cache.store->owe({Debt::To::kRequest, 1, [](BlockId id) { return raw(id) == 7; }});
  cache.pay();
  EXPECT_TRUE(cache.locate(hottest));
  cache.store->note_paused_writers({replacing});
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 7);
}

TEST(OldLibraries, KeepPrivateValuesFromMoving) {
  FullCache cache;
  cache.fill(8);
  std::map<uint64_t, EntryRef> entries;
  for (const HashedKey& each : cache.names) entries[each.hash[0]] = cache.locate(each).value().entry;
  cache.store->owe({.to = Debt::To::kShare, .blocks = 2});
  cache.store->note_old_users(Store::OldUsers::kSome);
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 6);
  EXPECT_EQ(cache.store->values(), 24);
  for (const HashedKey& each : cache.names) {
    const std::optional<Location> value = cache.locate(each);
    EXPECT_TRUE(!value || value->entry == entries.at(each.hash[0]));
  }
}

TEST(OldLibraries, LoseNoPrivateValueForAnotherMember) {
  FullCache cache;
  cache.fill(8, true);
  cache.store->note_old_users(Store::OldUsers::kSome);
  cache.store->owe({.to = Debt::To::kMember, .blocks = 2, .victims = {Victims::Among::kShared, false}});
  cache.pay();
  EXPECT_EQ(cache.store->bytes_in(cache.index->id_of("")), 16 * kPage);
}

TEST(OldLibraries, LoseNoPrivateValueForALargeOneAmongGaps) {
  TestCache cache;
  constexpr int kValues = 8 * kBlockBytes / 2048;
  for (int key = 0; key < kValues; ++key) ASSERT_TRUE(cache.set(std::to_string(key), 2048));
  for (int key = 0; key < kValues; key += 2) cache.index->erase(cache.name(std::to_string(key)));
  cache.store->collect_erased();
  cache.store->note_old_users(Store::OldUsers::kSome);
  EXPECT_TRUE(cache.set("large", kBlockBytes));
  EXPECT_EQ(cache.store->values(), kValues / 2 + 1);
}

TEST(OldLibraries, ThatComeDuringACopyUndoIt) {
  FullCache cache;
  cache.fill(8);
  cache.store->owe({.to = Debt::To::kShare, .blocks = 1});
  cache.store->choose_blocks();
  Store::Packing packing = cache.store->begin_packing(UINT64_MAX);
  for (Store::Copy& copy : packing) copy.is_whole = true;
  cache.store->note_old_users(Store::OldUsers::kSome);
  cache.store->end_packing(packing, [](const Location&) { return true; });
  EXPECT_TRUE(cache.index->locate(packing.at(0).from.entry));
}

TEST(OldLibraries, BeginASharedClearAgainIfAValueHasMoved) {
  FullCache cache;
  cache.fill(8, true);
  const auto arrivals = cache.index->arrivals();
  ++cache.index->header().clears;  // its first step
  cache.store->owe({.to = Debt::To::kShare, .blocks = 1});
  cache.pay();
  EXPECT_NE(cache.index->arrivals(), arrivals);
}

TEST(Sets, EvictNothingForADenialThatIsNoRefusal) {
  for (const Denial denial : {Denial::kLate, Denial::kOwed, Denial::kArriving, Denial::kDrained}) {
    FullCache cache;
    cache.fill(4);
    cache.supply.share = 8;
    cache.supply.most_granted = 4;
    cache.supply.denial = denial;
    cache.store->note_refusal();
    EXPECT_FALSE(cache.set("new", kPage));
    EXPECT_EQ(cache.lost(), 0);
  }
}

TEST(Sets, GoByNoRefusalThatAGrantHasFollowed) {
  TestCache cache;
  cache.supply.most_granted = 1;
  ASSERT_TRUE(cache.set("a", kBlockBytes) && cache.set("b", kBlockBytes));
  cache.supply.most_granted = 2;
  ASSERT_TRUE(cache.set("c", kBlockBytes));
  cache.supply.denial = Denial::kUnanswered;
  EXPECT_FALSE(cache.set("d", kBlockBytes));
  EXPECT_EQ(cache.present("abcd"), "bc");
}

TEST(Sets, GoOnWhileLostValuesAreCollected) {
  constexpr int kValues = 20'000;
  TestCache cache;
  for (int key = 0; key < kValues; ++key) ASSERT_TRUE(cache.set(std::to_string(key), 64));
  cache.store->lose(Era{1});
  EXPECT_FALSE(cache.find("0"));
  cache.supply.era = Era{2};
  EXPECT_TRUE(cache.reserve("new", 64));
  EXPECT_GT(cache.store->values(), kValues / 2);
  cache.store->collect_erased();
  EXPECT_EQ(cache.store->values(), 0);
}

TEST(Outages, MakeADebtWaitRatherThanTakeFromAFloor) {
  FullCache cache;
  cache.fill(4);
  cache.supply.share = 8;
  cache.supply.era = Era{2};
  cache.store->set_rules({{kShared, {.floor = {1, 0, uint64_t{1} << 20}}}});
  for (uint64_t key = 1; key <= 16; ++key) ASSERT_TRUE(cache.put({{key, 1}, kShared}));
  cache.store->set_silent(Era{1}, true);
  cache.store->owe({.to = Debt::To::kRequest, .blocks = 2});
  cache.pay();
  EXPECT_EQ(cache.store->values(), 32);
  cache.store->set_silent(Era{1}, false);
  cache.pay();
  EXPECT_EQ(cache.supply.held.size(), 6);
  EXPECT_EQ(cache.lost(), 8);
}

TEST(Outages, MakeNoValueColder) {
  TestCache cache;
  cache.supply.share = 2;
  ASSERT_TRUE(cache.set("a", kBlockBytes));
  cache.supply.era = Era{2};
  ASSERT_TRUE(cache.set("b", kBlockBytes));
  cache.store->discount_outage(Era{1}, 10s);
  ASSERT_TRUE(cache.set("c", kBlockBytes));
  EXPECT_EQ(cache.present("abc"), "ac");
}

}  // namespace
}  // namespace tenure::cache
