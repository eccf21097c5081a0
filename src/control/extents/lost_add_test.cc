// Adds whose chain is lost on its way to the device, or held up there.
#include <gtest/gtest.h>

#include "control/extents/extent_operator.h"
#include "control/offers/chain.h"
#include "control/pool/testing.h"

namespace tenure::extents {
namespace {

constexpr uint32_t kBlocks = 8;

class LostAdd : public testing::Test {
 protected:
  // Returns once the add's chain has been dropped.
  Task<Extent> begin_add(BlockCount blocks) {
    Task<Extent> adding = extents.add(Head{0}, {.tag = "first", .blocks = blocks});
    for (; terms().count == 0; entry = (entry + 1) % kOffersPerHead) {
      if (entry == 0) pool.pass(control::TestPool::kRoundTrip / 4);
      if (terms().count > 0) break;
    }
    pool.down[0] = true;
    pool.pass(2 * control::TestPool::kRoundTrip);
    pool.down[0] = false;
    return adding;
  }
  offers::Terms terms() const { return rig.manager.read<offers::Terms>(rig.layout.offer_bodies.at(entry)); }
  std::vector<Cas> its_chain() const {
    std::vector<Cas> chain{kChainPrefix};
    for (uint32_t place = 0; place < terms().count; ++place) {
      const auto item = rig.manager.read<offers::Item>(rig.layout.offer_bodies.at(entry) +
                                                       sizeof(offers::Terms) + place * sizeof(offers::Item));
      chain.push_back(rig.passing(agent.offeree(), raw(item.block)).at(0));
    }
    const auto state = rig.manager.read<OfferState>(rig.layout.offers.at(entry));
    chain.push_back({rig.layout.offers.at(entry), state.bits(),
                     state.moved_to(OfferStage::kReady, state.party()).bits()});
    return chain;
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  const device::Client agent = rig.attach(0);
  control::Operator op{pool, pool.sites, Key()};
  ExtentOperator extents{pool, op, 1, Key()};
  uint32_t entry = 0;
};

class LateAdd : public LostAdd, public testing::WithParamInterface<int> {};

TEST_P(LateAdd, OffersOneExtentWheneverItsChainArrives) {
  Task<Extent> adding = begin_add(2);
  const std::vector<Cas> chain = its_chain();
  int requests = 0;
  pool.loses_reply = [&] {
    if (++requests == GetParam()) rig.manager.batch(chain);
    return false;
  };
  pool.reset_links();
  const Extent extent = pool.run(std::move(adding));
  const Listing listing = pool.run(extents.list());
  ASSERT_EQ(listing.extents.size(), 1);
  EXPECT_EQ(listing.extents[0].ranges.at(0).first, extent.ranges.at(0).first);
}

INSTANTIATE_TEST_SUITE_P(AfterEachRequest, LateAdd, testing::Range(1, 16));

TEST_F(LostAdd, IsTheOfferIfItsChainArrivesAtOnce) {
  Task<Extent> adding = begin_add(kBlocks);
  rig.manager.batch(its_chain());
  pool.reset_links();
  EXPECT_EQ(pool.run(std::move(adding)).blocks, kBlocks);
  EXPECT_EQ(pool.run(extents.list()).extents.size(), 1);
}

TEST_F(LostAdd, DoesNotTakeTheBlocksOfAnotherAddForItsOwn) {
  Task<Extent> adding = begin_add(kBlocks);
  pool.run(extents.add(Head{0}, {.tag = "second", .blocks = kBlocks}));
  pool.reset_links();
  EXPECT_THROW(pool.run(std::move(adding)), Refused);
  EXPECT_EQ(rig.record(0).offered, kBlocks);
  EXPECT_EQ(pool.run(extents.list()).extents.size(), 1);
}

TEST_F(LostAdd, FreesWhatAChainThatWasCutShortOfferedAndTriesAgain) {
  Task<Extent> adding = begin_add(kBlocks);
  std::vector<Cas> chain = its_chain();
  chain.resize(3);
  rig.manager.batch(chain);
  pool.reset_links();
  EXPECT_EQ(pool.run(std::move(adding)).blocks, kBlocks);
}

}  // namespace
}  // namespace tenure::extents
