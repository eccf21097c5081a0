#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "client/cache/sharing/bids.h"
#include "client/cache/sharing/testing.h"

namespace tenure::cache {
namespace {

constexpr Head kHeir{1};

struct Leaver : TestHolder {
  Leaver() { supply.share = 64; }

  // Each is used later than the last.
  void fill(unsigned count, const std::function<uint64_t()>& size) {
    for (; count > 0; --count)
      ASSERT_TRUE(put(names.emplace_back(shared_name(std::to_string(names.size()))), size()));
  }

  // As a Parcel and an Heir do.
  void give(std::vector<BlockId> ids, TestHolder& heir) {
    std::ranges::sort(ids);
    std::map<BlockId, Permit> blocks;
    for (const BlockId id : ids) blocks[id] = supply.held.extract(id).mapped();
    store->vacate(ids);
    Store::Sealed sealed = store->seal(ids, kHeir);
    const Instant now = Instant::clock::now();
    const auto manifest = Manifest::read(store->describe(sealed.values, blocks).write(now), now).value();
    std::vector<BlockId> adopted;
    for (const auto& [id, permit] : blocks)
      adopted.push_back(heir.store->add_block([&](BlockId) { return permit; }).value());
    for (const Heirloom& value : manifest.values)
      heir.store->adopt(value, [&](BlockId at) { return adopted[raw(at)]; });
    store->forget(sealed.values);
    store->end_seal(ids, CacheEvent::kAskedBack);
    store->tend();
  }

  // False if the heir has no room for it.
  bool copy(EntryRef entry, TestHolder& heir) {
    const IndexEntry& own = index->entry(entry.id());
    const Heirloom value{{{own.hash[0], own.hash[1]}, own.space}, own.size, 1, index->last_use(entry.id())};
    const std::optional<EntryRef> room = heir.store->reserve_over_older(value, value.used);
    if (!room) return false;
    heir.store->finish_heirloom(heir.index->locate(*room).value(), value, value.digest);
    heir.store->settle(*room);
    store->forget({&entry, 1});
    ++copies;
    return true;
  }

  std::optional<Bids::Choice> choose(Bids& bids) const {
    Stock stock(*index, std::vector(index->header().blocks_used, Stock::Way{1}));
    return bids.choose(stock);
  }

  std::vector<HashedKey> names;
  unsigned copies = 0;
};

// Heirs with quotas of so many blocks.
struct Heirs {
  explicit Heirs(std::vector<uint32_t> rooms) : rooms(std::move(rooms)), holders(this->rooms.size()) {
    for (Head head{}; raw(head) < holders.size(); head = head + 1) {
      census.members[head] = {true, true};
      holders[raw(head)].supply.share = this->rooms[raw(head)];
    }
  }

  void take_all(Leaver& leaver) {
    Bids bids(leaver.store->block_count(), 1);
    while (true) {
      for (const Head head : bids.begin_round(census)) {
        Store& store = *holders[raw(head)].store;
        const auto load = static_cast<uint32_t>(store.block_count());
        const uint32_t room = rooms[raw(head)] - load;
        // A bid may overstate the age, which is for the heir to check.
        bids.note_bid(head, {{.devices = 1,
                              .load = load,
                              .room = room,
                              .spare = room * kBlockBytes + store.free_bytes(),
                              .idle = Instant::clock::now() - store.oldest_use() + 1h}});
      }
      const auto choice = leaver.choose(bids);
      if (!choice) return;
      TestHolder& heir = holders[raw(choice->heir)];
      if (choice->copies.empty()) leaver.give(choice->lot.blocks, heir);
      for (const EntryRef value : choice->copies) {
        if (!leaver.copy(value, heir)) bids.note_no_room(choice->heir, value);
      }
    }
  }

  std::optional<Location> find(const HashedKey& name) const {
    for (const TestHolder& heir : holders) {
      if (auto location = heir.index->find(name, 1s)) return location;
    }
    return std::nullopt;
  }

  std::vector<uint32_t> rooms;
  std::vector<TestHolder> holders;
  Census census{.is_whole = true};
};

std::vector<std::array<uint64_t, 3>> places_of(const Location& value) {
  std::vector<std::array<uint64_t, 3>> places;
  for (const PermitRun& run : value.runs) places.push_back({run.permit.block, run.offset, run.length});
  return places;
}

TEST(Giving, KeepsEveryValueInItsPlaceWhileSomeHeirHasRoom) {
  for (unsigned seed = 1; seed <= 12; ++seed) {
    std::mt19937 random(seed);
    Leaver leaver;
    leaver.fill(400, [&] { return seed % 2 == 0 ? uint64_t{1} << random() % 22 : random() % kBlockBytes; });
    for (int key = 0; key < 20; ++key) leaver.set(std::to_string(key), 1 + random() % 100'000);
    std::vector<std::pair<HashedKey, Location>> before;
    for (const HashedKey& name : leaver.names) {
      if (const auto location = leaver.index->find(name, 1s)) before.emplace_back(name, *location);
    }
    leaver.store->take_casualties();
    Heirs heirs({1, 64, 5});
    heirs.take_all(leaver);
    for (const auto& [name, location] : before)
      ASSERT_EQ(places_of(heirs.find(name).value_or(Location())), places_of(location)) << seed;
    EXPECT_EQ(leaver.store->take_casualties().evicted + leaver.store->shared_values(), 0U);
  }
}

TEST(Giving, CopiesOnlyTheValuesAcrossTheCutsWhereNoHeirHasRoomForAll) {
  Leaver leaver;
  leaver.fill(600, [] { return 200'000; });
  std::ranges::shuffle(leaver.names, std::mt19937(1));
  for (const HashedKey& name : leaver.names) leaver.index->touch(leaver.index->find(name, 1s).value().entry);
  Heirs heirs({25, 25, 25});
  heirs.take_all(leaver);
  for (const HashedKey& name : leaver.names) EXPECT_TRUE(heirs.find(name));
  EXPECT_EQ(leaver.store->take_casualties().evicted, 0U);
  EXPECT_LE(leaver.copies, 8U);
}

TEST(Giving, LeavesAFullHeirTheNewestValuesHoweverTheyShareBlocks) {
  for (unsigned seed = 1; seed <= 4; ++seed) {
    Leaver leaver;
    Heirs heirs({8});
    TestHolder& heir = heirs.holders[0];
    leaver.fill(64, [] { return kBlockBytes / 8; });
    std::vector<HashedKey> names = leaver.names;
    for (int own = 0; own < 64; ++own) {
      ASSERT_TRUE(heir.put(names.emplace_back(TestHolder::shared_name("own " + std::to_string(own))),
                           kBlockBytes / 8));
    }
    std::ranges::shuffle(names, std::mt19937(seed));
    for (const HashedKey& name : names) {
      const Index& index = heirs.find(name) ? *heir.index : *leaver.index;
      index.touch(index.find(name, 1s).value().entry);
    }
    heirs.take_all(leaver);
    for (size_t at = 0; at < names.size(); ++at)
      EXPECT_EQ(heirs.find(names[at]).has_value(), at >= 64) << seed;
  }
}

TEST(Giving, FillsTheRoomThatThereIsWithTheHottest) {
  Leaver leaver;
  leaver.fill(40, [] { return kBlockBytes; });
  Heirs heirs({7, 3});
  heirs.take_all(leaver);
  for (size_t at = 0; at < 40; ++at) EXPECT_EQ(heirs.find(leaver.names[at]).has_value(), at >= 30) << at;
}

TEST(Giving, ListsAsGapsAllBytesButThoseOfItsValues) {
  Leaver leaver;
  ASSERT_TRUE(leaver.set("private", 1000));
  leaver.fill(3, [] { return 500; });
  leaver.index->erase(leaver.names[1]);
  const BlockId block{};
  EXPECT_THAT(leaver.store->seal({&block, 1}, kHeir).gaps,
              testing::ElementsAre(ValuePiece(block, 0, 1000), ValuePiece(block, 1500, 500),
                                   ValuePiece(block, 2500, kBlockBytes - 2500)));
}

TEST(Giving, NamesTheHeirToAskersUntilTheGiveIsRefused) {
  Leaver leaver;
  leaver.fill(1, [] { return 500; });
  const BlockId block{};
  leaver.store->seal({&block, 1}, kHeir);
  const DraftAnswer answer = leaver.answer(Errand::kGet, leaver.names[0]);
  EXPECT_TRUE(answer.letters.at(0).ranges.empty() && !leaver.index->find(leaver.names[0], 1s));
  EXPECT_EQ(answer.letters.at(0).parts.at(0).offset, raw(kHeir) + 1);
  leaver.store->unseal(block, leaver.supply.held.at(block));
  EXPECT_TRUE(leaver.index->find(leaver.names[0], 1s) && leaver.store->block_count() == 1);
}

TEST(Manifest, RefusesValuesThatArePrivateOrOverlapOrLieOutside) {
  const Heirloom value{
      .name = TestHolder::shared_name("a"), .size = 10, .pieces = {ValuePiece(BlockId{}, 0, 10)}};
  const auto reads = [&value](const std::function<void(Heirloom&)>& change) {
    Manifest manifest{1, {7}, {value, value}};
    manifest.values[1].pieces = {ValuePiece(BlockId{}, 10, 10)};
    change(manifest.values[1]);
    return Manifest::read(manifest.write({}), {}).has_value();
  };
  EXPECT_TRUE(reads([](Heirloom&) {}));
  EXPECT_FALSE(reads([](Heirloom& second) { second.name.space = NamespaceId{1}; }));
  EXPECT_FALSE(reads([](Heirloom& second) { second.size = uint64_t{1} << 40; }));
  for (const ValuePiece piece : {ValuePiece(BlockId{}, 9, 10), ValuePiece(BlockId{1}, 0, 10),
                                 ValuePiece(BlockId{}, kBlockBytes - 9, 10)})
    EXPECT_FALSE(reads([piece](Heirloom& second) { second.pieces = {piece}; }));
}

TEST(Manifest, RefusesABlockThatIsListedTwice) {
  EXPECT_TRUE(Manifest::read(Manifest{1, {7, 8}}.write({}), {}));
  EXPECT_FALSE(Manifest::read(Manifest{1, {7, 7}}.write({}), {}));
}

struct Adoption : testing::Test {
  Store::Adoption adopt() {
    const BlockId id = heir.store->add_block([](BlockId) { return Permit{.block = 99, .era = 1}; }).value();
    return heir.store->adopt(value, [id](BlockId) { return id; });
  }
  uint64_t size() const { return heir.index->find(value.name, 1s).value_or(Location()).size; }

  TestHolder heir;
  const Instant now = Instant::clock::now();
  Heirloom value{.name = TestHolder::shared_name("key"),
                 .size = 10,
                 .digest = 77,
                 .used = now,
                 .pieces = {ValuePiece(BlockId{}, 0, 10)},
                 .set_at = now - 1min};
};

TEST_F(Adoption, KeepsTheValueThatWasSetLater) {
  ASSERT_TRUE(heir.put(value.name, 20));
  EXPECT_EQ(adopt(), Store::Adoption::kOutdated);
  EXPECT_EQ(size(), 20U);
  value.set_at = now + 1min;
  EXPECT_EQ(adopt(), Store::Adoption::kAdopted);
  EXPECT_EQ(size(), 10U);
}

TEST_F(Adoption, LeavesASetThatIsUnderWayAlone) {
  const EntryRef set = heir.store->reserve(value.name, 20).value();
  const EntryRef copy = heir.store->reserve_over_older(value, now).value();
  EXPECT_FALSE(heir.store->finish_heirloom(heir.index->locate(copy).value(), value, value.digest));
  heir.store->abandon(copy, Store::Stores::kNone);
  EXPECT_EQ(adopt(), Store::Adoption::kOutdated);
  heir.finish(set);
  EXPECT_EQ(size(), 20U);
}

TEST_F(Adoption, TakesNothingThatHasExpiredByItsGiversRule) {
  value.life = 30s;
  value = Manifest::read(Manifest{1, {99}, {value}}.write(now), now).value().values.at(0);
  EXPECT_EQ(adopt(), Store::Adoption::kOutdated);
  value.life = 1h;
  EXPECT_EQ(adopt(), Store::Adoption::kAdopted);
}

TEST_F(Adoption, KeepsAnAgeThatIsGreaterThanTheMachines) {
  value.used = Instant() - 24h * 30;
  ASSERT_EQ(adopt(), Store::Adoption::kAdopted);
  EXPECT_LT(std::chrono::abs(heir.store->oldest_use() - value.used), 10ms);
}

TEST(Giving, PassesOverAnHeirWhoseIndexIsFull) {
  Leaver leaver;
  leaver.fill(100, [] { return 1000; });
  const Head roomy{2};
  Bids bids(1, 1);
  bids.begin_round({{{kHeir, {true, true}}, {roomy, {true, true}}}, true});
  bids.note_bid(kHeir, Terms::read(Terms{.bid = {.devices = 1, .room = 9}, .links = 199}.write()));
  bids.note_bid(roomy,
                Terms::read(Terms{.bid = {.devices = 1, .load = 50, .room = 9}, .links = 200}.write()));
  EXPECT_EQ(leaver.choose(bids).value().heir, roomy);
}

TEST(Giving, HasHeirsCopyAtOnceOnlyIfTheirVictimsAreAboutAsOld) {
  Leaver leaver;
  leaver.fill(4, [] { return kBlockBytes; });
  const Head second{2};
  Bids bids(4, 1);
  bids.begin_round({{{kHeir, {true, true}}, {second, {true, true}}}, true});
  bids.note_bid(kHeir, {{.devices = 1, .idle = 60min}});
  bids.note_bid(second, {{.devices = 1, .idle = 30min}});
  Stock stock(*leaver.index, std::vector(4, Stock::Way{1}));
  const Bids::Choice first = bids.choose(stock).value();
  const std::array under_way{&first};
  EXPECT_FALSE(bids.copy_beside(stock, under_way));
  bids.note_bid(second, {{.devices = 1, .idle = 59min}});
  const Bids::Choice next = bids.copy_beside(stock, under_way).value();
  EXPECT_EQ(next.heir, second);
  EXPECT_THAT(next.copies, testing::Each(testing::Not(testing::AnyOfArray(first.copies))));
}

TEST(Giving, KeepsAParcelToTheDevicesOfItsFirstLot) {
  Leaver leaver;
  leaver.fill(4, [] { return kBlockBytes; });
  Bids bids(64, 1);
  bids.begin_round({{{kHeir, {true, true}}}, true});
  bids.note_bid(kHeir, {{.devices = 3, .room = 64}});
  Stock stock(*leaver.index, {{1}, {2}, {1}, {2}});
  EXPECT_THAT(bids.choose(stock).value().lot.blocks, testing::ElementsAre(BlockId{3}, BlockId{1}));
}

TEST(Giving, LeavesOnlyTheValuesOfAForsakenBlockBehind) {
  Leaver leaver;
  leaver.fill(3, [] { return kBlockBytes * 9 / 10; });
  std::vector<Stock::Way> ways{{1}, {1}, {}};
  EXPECT_TRUE(Stock(*leaver.index, ways).lots().empty());
  ways[2].is_forsaken = true;
  Stock stock(*leaver.index, ways);
  EXPECT_THAT(stock.lots().at(0).blocks, testing::ElementsAre(BlockId{0}, BlockId{1}));
  EXPECT_THAT(stock.obstacles(), testing::ElementsAre(BlockId{2}));
}

TEST(Giving, EvictsASeveredValueBeforeItsBytesAreZeroed) {
  Leaver leaver;
  leaver.fill(2, [] { return kBlockBytes * 9 / 10; });
  const BlockId block{};
  leaver.store->seal({&block, 1}, kHeir);
  leaver.store->unseal(block, leaver.supply.held.at(block));
  EXPECT_TRUE(leaver.index->find(leaver.names[0], 1s) && !leaver.index->find(leaver.names[1], 1s));
}

// The rounds after which nothing more is hoped for, up to an hour's.
int rounds_of_hope(Census::Member member) {
  Bids bids(1, 1);
  int rounds = 0;
  for (; rounds < 1h / kRound && bids.has_hope({}); ++rounds) bids.begin_round({{{kHeir, member}}, true});
  return rounds;
}

TEST(Bids, WaitsAWhileForTheHeirWithTheOldestValues) {
  Leaver leaver;
  leaver.fill(4, [] { return kBlockBytes; });
  const Head oldest{1};
  const Head newer{2};
  Bids bids(4, 1);
  const auto choose_after_refusal = [&] {
    bids.begin_round({{{oldest, {true, true}}, {newer, {true, true}}}, true});
    bids.note_bid(oldest, {{.devices = 1, .load = 8, .idle = 2h}});
    bids.note_bid(newer, {{.devices = 1, .load = 8, .idle = 1h}});
    bids.note_failure(oldest);
    return leaver.choose(bids);
  };
  bids.set_hurry(true);
  for (int round = 0; round < 5s / kRound; ++round) ASSERT_FALSE(choose_after_refusal()) << round;
  EXPECT_EQ(choose_after_refusal().value().heir, newer);
}

TEST(Bids, WaitsItsTurnAtABusyHeirWithoutEnd) {
  Leaver leaver;
  leaver.fill(1, [] { return 1000; });
  Bids bids(1, 1);
  for (int round = 0; round < 2min / kRound; ++round) {
    bids.begin_round({{{kHeir, {true, true}}}, true});
    bids.note_bid(kHeir, {{.devices = 1, .is_busy = 1, .idle = 1h}});
    bids.note_decline(leaver.choose(bids).value());
    ASSERT_TRUE(bids.has_hope({})) << round;
  }
}

TEST(Bids, WaitsForAPausedKeeperWithoutEndAndForAnAbsentOneAWhile) {
  EXPECT_EQ(rounds_of_hope({.is_on_roll = true, .listens = true}), 1h / kRound);
  EXPECT_EQ(rounds_of_hope({.is_on_roll = true}), 70s / kRound);
  EXPECT_EQ(rounds_of_hope({}), 30s / kRound);
}

}  // namespace
}  // namespace tenure::cache
