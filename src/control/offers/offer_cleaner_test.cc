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

}  // namespace
}  // namespace tenure::offers
