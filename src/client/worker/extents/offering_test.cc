#include "client/worker/extents/offering.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::worker {
namespace {

class HandOver : public testing::Test {
 protected:
  Ticket ticket_of(uint16_t head) {
    return {pool.sites[0].endpoint, 0, kSegmentBlocks, Credential{rig.worker(head).identity()}};
  }
  // For a block that was free when the device was new.
  static Task<Entries> try_to_claim(DeviceTenancy& tenancy, Block block) {
    Entries entries(1, TableEntry{block, Word()});
    tenancy.session.set_mine(block, true);
    const std::vector<Miss> misses = co_await tenancy.session.pass(entries, tenancy.session.owner());
    if (!misses.empty()) tenancy.session.set_mine(entries[0].block, false);
    co_return entries;
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kSegmentBlocks);
  DeviceTenancy giver{pool, ticket_of(0)};
  DeviceTenancy receiver{pool, ticket_of(1)};
};

TEST_F(HandOver, IsTakenWhileTheReceiverTriesToClaimOneOfItsBlocks) {
  const Entries given = pool.run(try_to_claim(giver, Block{7}));
  ASSERT_EQ(pool.run(publish(giver, given, {.to = Head{1}})), Published::kReady);
  const offers::Inbox inbox =
      pool.run(offers::read_inbox(receiver.session.claims(), rig.layout, Head{1})).value_or(offers::Inbox());
  ASSERT_EQ(inbox.offers.size(), 1);

  offers::Offer offer = inbox.offers[0];
  Task<Taken> taking = take_offer(receiver, offer, [] { return true; });
  pool.pass(control::TestPool::kRoundTrip / 2);
  const Task<Entries> doomed = try_to_claim(receiver, Block{7});
  EXPECT_EQ(pool.run(std::move(taking)).entries.size(), 1);
  EXPECT_TRUE(receiver.session.is_mine(Block{7}));
}

}  // namespace
}  // namespace tenure::worker
