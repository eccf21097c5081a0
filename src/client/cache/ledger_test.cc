#include "client/cache/ledger.h"

#include <gtest/gtest.h>

#include <fstream>

#include "client/cache/testing.h"
#include "core/config/keeper_file.h"

namespace tenure::cache {
namespace {

struct LedgerTest : testing::Test, TestCache {
  LedgerTest() {
    std::ofstream(socket).close();
    store->evictions().open_ledger(socket);
    ledger = Ledger::open(socket);
  }
  Ledger::Row* enter(const std::string& name_space) const {
    return ledger->enter(SpaceName({.name_space = name_space}), *index);
  }
  Ledger::Figures figures(const std::string& name_space) const {
    return Ledger::census(ledger.get(), *index)[index->id_of(name_space)];
  }
  // Fills the rows from which that namespace chooses.
  void crowd(const std::string& name_space) const {
    for (uint64_t other = 1; other <= Ledger::kChoices; ++other)
      ledger->row_of(index->id_of(name_space) + other * Ledger::kRows)->hits = 7;
  }

  const std::filesystem::path socket = folder.path() / "agent.sock";
  std::unique_ptr<Ledger> ledger;
};

TEST_F(LedgerTest, CountsOnlyTheValuesThatAGetCanFind) {
  enter("a");
  set("x", 10, "a");
  set("x", 20, "a");
  set("y", 300, "a");
  set("z", 4000, "a");
  set("x", 50000, "b");
  reserve("w", 600000, "a");
  index->erase(name("z", "a"));
  EXPECT_EQ(figures("a").name, "a");
  EXPECT_EQ(figures("a").values, 2);
  EXPECT_EQ(figures("a").bytes, 320);
  EXPECT_EQ(figures("b").name, std::nullopt);
  EXPECT_EQ(figures("b").bytes, 50000);
  EXPECT_EQ(Ledger::census(ledger.get(), *index, index->id_of("b")).size(), 1);
}

TEST_F(LedgerTest, TheColdestAgeIsOfTheLastUse) {
  const EntryRef old = reserve("x", 1, "a");
  index->finish(old, Instant::clock::now() - 1s);
  const Instant before = Instant::clock::now();
  set("y", 1, "a");
  EXPECT_GE(figures("a").coldest, 1s);
  index->touch(old);
  const Duration coldest = figures("a").coldest;
  EXPECT_LE(coldest, Instant::clock::now() - before);
}

TEST_F(LedgerTest, AnEvictionCountsForTheValuesOwnNamespaceAndALossForNone) {
  enter("old");
  enter("new");
  supply.share = 2;
  for (const char* key : {"x", "y"}) set(key, kBlockBytes, "old");
  set("x", kBlockBytes, "new");
  store->lose(supply.era);
  EXPECT_EQ(figures("old").evictions, 1);
  EXPECT_EQ(figures("new").evictions, 0);
}

TEST_F(LedgerTest, ANewNamespaceTakesTheRowOfOneWithNoValues) {
  crowd("new");
  const NamespaceId kept = index->id_of("new") + Ledger::kRows;
  finish(store->reserve({{1, 2}, kept}, 1).value_or(EntryRef()));
  ++enter("new")->misses;
  EXPECT_EQ(figures("new").name, "new");
  EXPECT_EQ(figures("new").hits, 0);
  EXPECT_EQ(figures("new").misses, 1);
  EXPECT_EQ(Ledger::census(ledger.get(), *index)[kept].hits, 7);
}

TEST_F(LedgerTest, ANewIndexDropsThePrivateCountsAndKeepsTheSharedOnes) {
  ++enter("a")->hits;
  ++ledger->enter(SpaceName({.name_space = "a", .shared = true}), *index)->hits;
  Ledger::Census census = Ledger::census(ledger.get(), *Index::create(folder.path() / "next"));
  EXPECT_EQ(census.size(), 1);
  EXPECT_EQ(census[shared_id_of("a")].name, "a");
}

TEST_F(LedgerTest, DamageCostsNamesAndCountsAlone) {
  set("x", 1, "a");
  Ledger::Row* const row = enter("a");
  row->name_bytes = UINT64_MAX;
  EXPECT_EQ(figures("a").name, std::nullopt);
  resize_file(keeper_file(socket, "ledger"), 0);
  ++row->hits;
  EXPECT_EQ(figures("a").values, 1);
  EXPECT_FALSE(Ledger::open(socket));
  EXPECT_TRUE(Ledger::open(socket, true));
}

}  // namespace
}  // namespace tenure::cache
