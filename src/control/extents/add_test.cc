#include <gtest/gtest.h>

#include "control/extents/extent_operator.h"
#include "control/offers/chain.h"
#include "control/offers/publishing.h"
#include "control/pool/testing.h"

namespace tenure::extents {
namespace {

// An add whose last request has run, and whose reply is lost. The parameter is its id.
class UnansweredAdd : public testing::TestWithParam<const char*> {
 protected:
  UnansweredAdd() {
    pool.loses_reply = [this] { return rig.record(0).offered > 0; };
    adding = extents.add(Head{0}, {.tag = "tag", .blocks = 1, .id = GetParam()});
    pool.pass(10ms);
    pool.loses_reply = [] { return false; };
    offer = pool.run(offers::read_inbox(session.claims(), rig.layout, Head{0})).value().offers.at(0);
    block = pool.run(offers::read_items(session.claims(), rig.layout, offer)).value().at(0).block;
  }

  void accept() {
    const OfferState::Party me = session.owner().bits();
    run({moving(session, offer, OfferStage::kTaken, me), passing_to(session.owner()),
         moving(session, offer, OfferStage::kAccepted, me)});
  }
  Cas passing_to(Owner next) const { return rig.passing(next, raw(block)).at(0); }
  void run(offers::Chain chain) {
    ASSERT_EQ(pool.run(run_chain(session, std::move(chain))).status, Status::kOk);
  }
  Extent outcome() {
    pool.reset_links();
    return pool.run(std::move(adding));
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(512);
  offers::TableSession session{pool, {pool.sites[0].endpoint, 0, 512, Credential{rig.worker(0).identity()}}};
  control::Operator op{pool, pool.sites, Key()};
  ExtentOperator extents{pool, op, 1, Key()};
  Task<Extent> adding;
  offers::Offer offer;
  Block block{};
};

TEST_P(UnansweredAdd, FindsItsExtentAfterThatWasPutBack) {
  accept();
  offers::Entries entries{{block, rig.word(raw(block))}};
  const offers::Proposal again{.id = offer.terms.id, .tag = offer.terms.tag};
  ASSERT_EQ(pool.run(offers::publish(session, entries, again)), offers::Published::kReady);
  pool.run(offers::end_record(session, offer));
  EXPECT_EQ(outcome().ranges.at(0).first, raw(block));
  EXPECT_EQ(rig.record(0).offered, 1);
}

TEST_P(UnansweredAdd, AddsNothingMoreOnceItsExtentHasComeAndGone) {
  accept();
  run({passing_to(Owner())});
  pool.run(offers::end_record(session, offer));
  EXPECT_THROW(outcome(), Unavailable);
  EXPECT_EQ(rig.record(0).offered, 0);
}

class RepeatedAdd : public UnansweredAdd {};

TEST_P(RepeatedAdd, FindsAnExtentThatIsBeingPutBackInAFullInbox) {
  outcome();
  accept();
  for (uint32_t count = 1; count < kOffersOfOthers; ++count)
    pool.run(extents.add(Head{0}, {.tag = "other", .blocks = 1}));
  offers::Entries entries{{block, rig.word(raw(block))}};
  const auto stall = [this]() -> Task<bool> {
    co_await sleep(pool, 100ms);
    co_return true;
  };
  const Task<offers::Published> returning = offers::publish(
      session, entries, {.id = offer.terms.id, .tag = offer.terms.tag, .confirm = stall, .replaces = offer});
  pool.pass(10ms);
  const Extent extent = pool.run(extents.add(Head{0}, {.tag = "tag", .blocks = 1, .id = GetParam()}));
  EXPECT_EQ(extent.ranges.at(0).first, raw(block));
}

INSTANTIATE_TEST_SUITE_P(WithAnId, RepeatedAdd, testing::Values("id"));
INSTANTIATE_TEST_SUITE_P(WithAndWithoutAnId, UnansweredAdd, testing::Values("", "id"));

}  // namespace
}  // namespace tenure::extents
