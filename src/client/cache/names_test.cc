#include "client/cache/names.h"

#include <gtest/gtest.h>

#include <thread>

#include "client/cache/sharing/testing.h"

namespace tenure::cache {
namespace {

// Their hashes begin with the same 40 bits.
const SpaceIdentity kFirst = identity_of("rev-1/tenant-1507259");
const SpaceIdentity kSecond = identity_of("rev-1/tenant-1740610");

struct Tenants : TestHolder {
  EntryId put_in(const SpaceIdentity& space, uint64_t key) {
    EXPECT_TRUE(put({{key, key}, store->id_for(space)}, 100));
    store->id_for(space);
    return index->find({{key, key}}, 1s).value().entry.id();
  }
  bool has(uint64_t key) const { return index->find({{key, key}}, 1s).has_value(); }
};

TEST(NamesWithOneId, AreClearedApartAlsoAfterARestart) {
  ASSERT_EQ(kFirst.id, kSecond.id);
  for (const bool clears_first : {true, false}) {
    Tenants cache;
    cache.put_in(kFirst, 1);
    EXPECT_EQ(cache.index->clear(kSecond), 0);
    cache.put_in(kSecond, 2);
    cache.store->close();
    cache.store.emplace(*cache.index, cache.supply, cache.supply.held);
    cache.store->tend();
    EXPECT_EQ(cache.index->identity_in(cache.put_in(kSecond, 3)), kSecond);
    EXPECT_EQ(cache.index->clear(clears_first ? kFirst : kSecond), clears_first ? 1 : 2);
    EXPECT_EQ(std::tuple(cache.has(1), cache.has(2), cache.has(3)),
              std::tuple(!clears_first, clears_first, clears_first));
  }
}

TEST(NamesWithOneId, EachClearTheValuesThatCameWithNoTag) {
  for (const bool comes_first : {true, false}) {
    Tenants cache;
    if (!comes_first) cache.store->id_for(kFirst);
    const EntryId untold = cache.put_in({kFirst.id}, 1);
    cache.store->id_for(kFirst);
    EXPECT_EQ(cache.index->identity_in(untold), SpaceIdentity{kFirst.id});
    std::this_thread::sleep_for(Dating::kTick);
    cache.put_in(kFirst, 2);
    cache.index->clear(kSecond);
    EXPECT_FALSE(cache.has(1));
    EXPECT_TRUE(cache.has(2));
  }
}

TEST(NamesWithOneId, KeepTheirIdsOnlyWhileTheyHaveValues) {
  Tenants cache;
  cache.put_in(kFirst, 1);
  cache.put_in(kSecond, 2);
  const NamespaceId alias = cache.index->id_of(kSecond);
  cache.index->clear(kFirst);
  cache.store->tend();
  EXPECT_FALSE(cache.index->owner_of(kFirst.id));
  EXPECT_EQ(cache.store->id_for(kSecond), alias);
  cache.index->clear(kSecond);
  cache.store->tend();
  EXPECT_EQ(cache.store->id_for(kSecond), kSecond.id);
}

TEST(NamesWithOneId, AreClearedApartThroughANarrowMapping) {
  Tenants cache;
  cache.put_in({kFirst.id}, 1);
  cache.put_in(kFirst, 2);
  cache.put_in(kSecond, 3);
  const auto narrow = Index::map(cache.folder.path() / "index", Index::Use::kErasing);
  EXPECT_GE(narrow->clear(kSecond), 2);
  EXPECT_FALSE(cache.has(1) || cache.has(3));
}

TEST(NamesWithOneId, StayApartAsCopiesAtAnHeir) {
  Tenants cache;
  cache.put_in(kFirst, 1);
  const Instant now = Instant::clock::now();
  const Heirloom value{
      .name = {{2, 2}, kSecond.id}, .size = 100, .used = now, .set_at = now, .tag = kSecond.tag};
  const EntryRef room = cache.store->reserve_over_older(value, now).value();
  ASSERT_TRUE(cache.store->finish_heirloom(cache.index->locate(room).value(), value, 1));
  cache.store->settle(room);
  EXPECT_EQ(cache.index->clear(kFirst), 1);
  EXPECT_TRUE(cache.has(2));
}

TEST(NameForRules, TellsTheIdentityOfAnyName) {
  std::string foreign = "a/";
  for (int count = 0; count < 40; ++count) foreign += "顧";
  for (const std::string& name :
       {std::string(), std::string("\xff"), std::string(96, 'n'), std::string(97, 'n'), foreign}) {
    const std::string kept = name_for_rules(name);
    const SpaceIdentity identity = identity_of(name);
    EXPECT_LE(kept.size(), sizeof(RulesRecord::name));
    EXPECT_EQ(as_text(kept), kept);
    EXPECT_EQ(identity_of_rules(raw(identity.id), kept), identity);
    EXPECT_EQ(identity_of_rules(identity.tag, kept), identity);
  }
  const NamespaceId id = shared_id_of(foreign);
  EXPECT_EQ(identity_of_rules(raw(id), foreign.substr(0, 96)), SpaceIdentity{id});  // as 0.6.0 cut it
}

}  // namespace
}  // namespace tenure::cache
