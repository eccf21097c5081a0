#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

class TableTest : public testing::Test, public Rig {
 protected:
  void set_share(uint16_t head, uint32_t blocks) {
    set_policy(head, offsetof(PolicyRecord, allotment), blocks + 1);
  }
  Occupancy occupancy(uint32_t segment) const {
    return manager.read<Occupancy>(layout.occupancy.at(segment));
  }

  Client agent = attach(0);
  Client alice = join(agent, 0);
  Client sibling = join(agent, 1);
  Client bob = worker(1);
};

TEST_F(TableTest, OnlyTheSlotThatIsNamedClaims) {
  for (const Client& other : {sibling, bob, agent, manager}) {
    EXPECT_EQ(pass(other, alice.holder(), 5), kDenied);
  }
  EXPECT_EQ(claim(alice, 5), kOk);
  EXPECT_EQ(word(5), Word(alice.holder(), 1));
}

TEST_F(TableTest, OwnedBlockCannotBeTakenOrFreedByOthers) {
  ASSERT_EQ(claim(alice, 5), kOk);
  for (const Client& other : {sibling, bob, agent, manager, newcomer(0)}) {
    EXPECT_EQ(claim(other, 5), kDenied);
    EXPECT_EQ(release(other, 5), kDenied);
    EXPECT_EQ(pass(other, bob.offeree(), 5), kDenied);
  }
  EXPECT_EQ(pass(alice, sibling.holder(), 5), kDenied);
  for (const Client& other : {sibling, bob, agent, manager})
    EXPECT_EQ(pass(other, alice.holder(), 5), kDenied);
  EXPECT_EQ(word(5), Word(alice.holder(), 1));
}

TEST_F(TableTest, GenerationMustRiseByExactlyOne) {
  for (const uint32_t generation : {0U, 2U, ~0U}) {
    EXPECT_EQ(alice.swap(layout.table.at(5), 0, Word(alice.holder(), generation).bits()), kDenied);
  }
}

TEST_F(TableTest, WordsThatMeanNothingAreDenied) {
  const uint32_t offer = bob.offeree().bits();
  for (const uint32_t bits : {0U, 4U, offer | 3U, offer | 1U << 12, alice.holder().bits() | 1U}) {
    EXPECT_EQ(pass(manager, Owner::from_bits(bits), 5), kDenied);
    EXPECT_EQ(pass(alice, Owner::from_bits(bits), 5), kDenied);
  }
}

TEST_F(TableTest, PlainStoresAreDenied) {
  for (const Client& anyone : {alice, agent, manager}) {
    EXPECT_EQ(anyone.store(layout.table.at(5), Word(alice.holder(), 1).bits()), kDenied);
  }
}

TEST_F(TableTest, RepeatOfAWinnerMissesAndShowsItsOwnWord) {
  const std::vector<Cas> entries = passing(alice.holder(), 5);
  ASSERT_EQ(alice.swap(entries), kOk);
  const Miss miss = alice.batch(entries).misses().at(0);
  EXPECT_EQ(miss.status, kMismatch);
  EXPECT_EQ(miss.seen, entries[0].desired);
}

TEST_F(TableTest, RepeatedReleaseLeavesTheNextOwnerAlone) {
  ASSERT_EQ(claim(alice, 5), kOk);
  const std::vector<Cas> entries = passing(Owner(), 5);
  ASSERT_EQ(alice.swap(entries), kOk);
  ASSERT_EQ(claim(sibling, 5), kOk);
  EXPECT_EQ(alice.swap(entries), kMismatch);
  EXPECT_EQ(word(5).owner(), sibling.holder());
}

TEST_F(TableTest, ReleaseFromAStaleIncarnationChangesNothing) {
  ASSERT_EQ(claim(alice, 5), kOk);
  const Client successor = worker(0);
  EXPECT_EQ(release(alice, 5), kFenced);
  EXPECT_EQ(word(5).owner(), alice.holder());
  ASSERT_EQ(release(successor, 5), kOk);
  ASSERT_EQ(claim(successor, 5), kOk);
  EXPECT_EQ(release(alice, 5), kFenced);
  EXPECT_EQ(word(5).owner(), successor.holder());
}

TEST_F(TableTest, EntriesStandAloneAndRunInOrder) {
  std::vector<Cas> entries = passing(alice.holder(), 510, 5);
  ASSERT_EQ(claim(bob, 512), kOk);
  entries.push_back({entries[0].address, entries[0].desired, Word(entries[0].desired).freed().bits()});
  const std::vector<Miss> misses = alice.batch(entries).misses();
  ASSERT_EQ(misses.size(), 1);
  EXPECT_EQ(misses[0].index, 2);
  EXPECT_EQ(word(510), Word(Owner(), 2));
  EXPECT_EQ(record(0).owned, 3);
}

TEST_F(TableTest, OnlyAManagerOffersFreeBlocksAndOnlyToTheLive) {
  EXPECT_EQ(pass(alice, bob.offeree(), 5), kDenied);
  EXPECT_EQ(pass(agent, agent.offeree(), 5), kDenied);
  EXPECT_EQ(pass(manager, Owner::offeree(Head{9}, Incarnation{0}), 5), kDenied);
  EXPECT_EQ(pass(manager, Owner::offeree(Head{1}, Incarnation{2}), 5), kDenied);
  EXPECT_EQ(pass(manager, bob.offeree(), 5), kOk);
  ASSERT_EQ(fence(bob), kOk);
  EXPECT_EQ(pass(manager, bob.offeree(), 6), kDenied);
}

TEST_F(TableTest, HandOverNeedsALiveReceiver) {
  ASSERT_EQ(claim(alice, 5, 2), kOk);
  EXPECT_EQ(pass(alice, bob.holder(), 5), kDenied);
  EXPECT_EQ(pass(alice, bob.offeree(), 5), kOk);
  ASSERT_EQ(fence(bob), kOk);
  EXPECT_EQ(pass(alice, bob.offeree(), 6), kDenied);
}

TEST_F(TableTest, OfferIsAcceptedOnlyByASlotOfItsIncarnation) {
  ASSERT_EQ(pass(manager, alice.offeree(), 5, 2), kOk);
  for (const Client& other : {bob, agent, manager}) EXPECT_EQ(claim(other, 5), kDenied);
  EXPECT_EQ(pass(manager, bob.offeree(), 5), kDenied);
  EXPECT_EQ(claim(sibling, 5), kOk);
  EXPECT_EQ(claim(worker(0), 6), kDenied);
}

TEST_F(TableTest, OfferIsWithdrawnByItsIncarnationOrAManagerOrOnceFencedByAnyone) {
  ASSERT_EQ(pass(manager, alice.offeree(), 5, 4), kOk);
  EXPECT_EQ(release(bob, 5), kDenied);
  EXPECT_EQ(release(agent, 5), kOk);
  EXPECT_EQ(release(alice, 6), kOk);
  EXPECT_EQ(release(manager, 7), kOk);
  ASSERT_EQ(fence(alice), kOk);
  EXPECT_EQ(release(newcomer(0), 8), kDenied);
  EXPECT_EQ(release(bob, 8), kOk);
}

TEST_F(TableTest, FencedSlotsBlocksAreFreedByAnyoneButNotTaken) {
  ASSERT_EQ(claim(alice, 5), kOk);
  ASSERT_EQ(claim(sibling, 6), kOk);
  ASSERT_EQ(fence_slot(agent, alice), kOk);
  EXPECT_EQ(claim(bob, 5), kDenied);
  EXPECT_EQ(release(bob, 5), kOk);
  EXPECT_EQ(release(bob, 6), kDenied);
}

TEST_F(TableTest, CountsFollowTheWords) {
  ASSERT_EQ(claim(alice, 500, 20), kOk);
  ASSERT_EQ(claim(sibling, 1099), kOk);
  ASSERT_EQ(pass(alice, bob.offeree(), 500, 3), kOk);
  ASSERT_EQ(claim(bob, 500), kOk);
  ASSERT_EQ(release(alice, 519), kOk);
  for (int restarts = 0; restarts < 2; ++restarts, open()) {
    EXPECT_EQ(header().free, 1080);
    EXPECT_EQ(std::vector({occupancy(0), occupancy(1), occupancy(2)}), std::vector<Occupancy>({12, 7, 1}));
    EXPECT_EQ(record(0).owned, 17);
    EXPECT_EQ(slot_record(0, 0).owned, 16);
    EXPECT_EQ(record(1).owned, 1);
    EXPECT_EQ(record(1).offered, 2);
  }
}

TEST_F(TableTest, QuotaGrantsPartOfARunAndRefusesTheRest) {
  set_share(0, 3);
  const std::vector<Miss> misses = alice.batch(passing(alice.holder(), 0, 5)).misses();
  ASSERT_EQ(misses.size(), 2);
  EXPECT_EQ(misses[0].index, 3);
  EXPECT_EQ(misses[0].status, kQuota);
  EXPECT_EQ(claim(sibling, 9), kQuota);
  ASSERT_EQ(release(alice, 0), kOk);
  EXPECT_EQ(claim(sibling, 9), kOk);
}

TEST_F(TableTest, QuotaCountsOffersAndHandOvers) {
  set_share(0, 1);
  ASSERT_EQ(claim(bob, 9), kOk);
  ASSERT_EQ(pass(manager, alice.offeree(), 0), kOk);
  EXPECT_EQ(pass(manager, alice.offeree(), 1), kQuota);
  EXPECT_EQ(pass(bob, alice.offeree(), 9), kQuota);
  EXPECT_EQ(claim(alice, 1), kQuota);
}

std::vector<Cas> chain_of(std::initializer_list<std::vector<Cas>> parts) {
  std::vector<Cas> chain(1, kChainPrefix);
  for (const std::vector<Cas>& part : parts) chain.insert(chain.end(), part.begin(), part.end());
  return chain;
}

TEST_F(TableTest, ChainStopsAtItsFirstMiss) {
  const std::vector<Cas> chain = chain_of({passing(alice.holder(), 510, 6), {{layout.homes.at(0), 0, 7}}});
  ASSERT_EQ(claim(bob, 513, 2), kOk);
  const std::vector<Miss> misses = alice.batch(chain).misses();
  ASSERT_EQ(misses.size(), 1);
  EXPECT_EQ(misses[0].index, 3);
  EXPECT_EQ(record(0).owned, 3);
  EXPECT_TRUE(word(515).is_free());
  EXPECT_EQ(manager.read<uint64_t>(layout.homes.at(0)), 0);
  EXPECT_EQ(disagreement(), "");
}

TEST_F(TableTest, ChainFitsAQuotaWholeOrNotAtAll) {
  ASSERT_EQ(claim(bob, 0, 2), kOk);
  ASSERT_EQ(claim(bob, 600, 2), kOk);
  const std::vector<Cas> chain = chain_of({passing(alice.offeree(), 0, 2), passing(alice.offeree(), 600, 2)});
  set_share(0, 3);
  EXPECT_EQ(bob.swap(chain), kQuota);
  EXPECT_EQ(record(0).offered, 0);
  set_share(0, 4);
  EXPECT_EQ(bob.swap(chain), kOk);
  EXPECT_EQ(record(0).offered, 4);
  EXPECT_EQ(disagreement(), "");
}

TEST_F(TableTest, LoweredQuotaTakesNothingAway) {
  ASSERT_EQ(pass(manager, alice.offeree(), 0, 2), kOk);
  set_share(0, 0);
  EXPECT_EQ(claim(alice, 0, 2), kOk);
  EXPECT_EQ(pass(alice, alice.offeree(), 0), kOk);
  EXPECT_EQ(claim(alice, 2), kQuota);
}

TEST_F(TableTest, FencedBlocksDoNotCountAgainstASuccessorsQuota) {
  set_share(0, 2);
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  EXPECT_EQ(claim(worker(0), 2, 2), kOk);
}

#ifdef TENURE_NARROW
TEST_F(TableTest, GenerationWraps) {
  for (uint32_t i = 0; i < 1U << (kGenerationBits - 1); ++i) {
    ASSERT_EQ(claim(alice, 5), kOk);
    ASSERT_EQ(alice.store(block(5), "x", word(5)), kOk);
    ASSERT_EQ(release(alice, 5), kOk);
  }
  EXPECT_EQ(word(5), Word());
  ASSERT_EQ(claim(bob, 5), kOk);
  EXPECT_EQ(bob.load(block(5), 1).text(), std::string(1, '\0'));
}
#endif

}  // namespace
}  // namespace tenure::device
