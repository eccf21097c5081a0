#include "control/offers/offer_cleaner.h"

#include <gtest/gtest.h>

#include "control/offers/publishing.h"
#include "control/pool/testing.h"

namespace tenure::offers {
namespace {

TEST(OfferCleaner, WithdrawsManyOverdueOffersInAFewRoundTrips) {
  constexpr uint16_t kHeads = 8;
  constexpr uint32_t kOffers = 80;
  control::TestPool pool;
  device::Rig& rig = pool.add(512);
  for (uint16_t head = 0; head < kHeads; ++head) rig.attach(head);
  TableSession manager(pool, {pool.sites[0].endpoint, 0, 512, Credential{rig.manager.identity()}});
  for (uint32_t block = 0; block < kOffers; ++block) {
    Entries entries{{Block{block}, Word()}};
    const Proposal proposal{.to = Head{} + block % kHeads, .lifetime = 1ms};
    ASSERT_EQ(pool.run(publish(manager, entries, proposal)), Published::kReady);
  }
  pool.round_trip = 50ms;
  OfferCleaner cleaner(manager.claims(), rig.layout);
  const Task<> cleaning = cleaner.run(std::nullopt);
  pool.pass(1s);
  EXPECT_EQ(rig.header().free, 512);
}

TEST(OfferCleaner, FreesWithinASecondWhatADeadWorkerHadBegunToAccept) {
  control::TestPool pool;
  device::Rig& rig = pool.add(512);
  const device::Client agent = rig.attach(0);
  const device::Client worker = rig.join(agent);
  TableSession manager(pool, {pool.sites[0].endpoint, 0, 512, Credential{rig.manager.identity()}});
  Entries entries{{Block{0}, Word()}};
  ASSERT_EQ(pool.run(publish(manager, entries, {})), Published::kReady);
  const Offer offer = pool.run(read_inbox(manager.claims(), rig.layout, Head{0})).value().offers.at(0);
  ASSERT_EQ(worker.swap({offer.moved_to(rig.layout, OfferStage::kTaken, worker.holder().bits())}),
            Status::kOk);
  OfferCleaner cleaner(manager.claims(), rig.layout);
  const Task<> cleaning = cleaner.run(std::nullopt);
  pool.pass(1s);
  EXPECT_EQ(rig.header().free, 511);
  ASSERT_EQ(rig.fence_slot(agent, worker), Status::kOk);
  pool.pass(500ms);
  EXPECT_EQ(rig.header().free, 512);
}

TEST(OfferCleaner, ANewIncarnationsAgentEmptiesTheInboxOfTheLastAtOnce) {
  control::TestPool pool;
  device::Rig& rig = pool.add(512);
  rig.attach(0);
  TableSession manager(pool, {pool.sites[0].endpoint, 0, 512, Credential{rig.manager.identity()}});
  Entries entries{{Block{0}, Word()}};
  ASSERT_EQ(pool.run(publish(manager, entries, {})), Published::kReady);
  Channel agent(pool, pool.sites[0].endpoint, Credential{rig.attach(0).identity()});
  OfferCleaner cleaner(agent, rig.layout);
  const Task<> cleaning = cleaner.run(Head{0});
  pool.pass(10ms);
  EXPECT_TRUE(pool.run(read_inbox(agent, rig.layout, Head{0})).value().offers.empty());
}

}  // namespace
}  // namespace tenure::offers
