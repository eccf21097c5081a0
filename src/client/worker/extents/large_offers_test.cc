// Offers that take several requests.
#include <gtest/gtest.h>

#include "client/worker/extents/offering.h"
#include "control/offers/offer_cleaner.h"
#include "control/pool/testing.h"

namespace tenure::worker {
namespace {

constexpr uint32_t kLarge = 2 * kMaxBatch;
constexpr BlockCount kBlocks = 4 * kLarge;
constexpr Head kReceiver{2};

class LargeOffers : public testing::Test {
 protected:
  std::unique_ptr<DeviceTenancy> join(size_t head) {
    clients[head] = rig.join(agents[head]);
    return std::make_unique<DeviceTenancy>(
        pool, Ticket{pool.sites[0].endpoint, 0, kBlocks, Credential{clients[head].identity()}});
  }
  Entries claim(DeviceTenancy& tenancy, uint32_t blocks = kLarge) {
    Entries entries;
    while (entries.size() < blocks) entries.push_back({Block{next_block++}, Word()});
    for (const TableEntry& entry : entries) tenancy.session.set_mine(entry.block, true);
    pool.run(pass(tenancy.session, entries));
    return entries;
  }
  static Task<> pass(DeviceSession& session, Entries& entries) {
    co_await session.pass(entries, session.owner());
  }
  static Task<Published> give(DeviceTenancy& tenancy, const Entries& entries) {
    return publish(tenancy, entries, {.to = kReceiver, .lifetime = 1h});
  }
  void set_quota(BlockCount blocks) {
    const Address address = rig.layout.policy.at(raw(kReceiver)) + offsetof(PolicyRecord, allotment);
    const auto allotment = rig.manager.read<Allotment>(address);
    ASSERT_EQ(rig.manager.swap(address, allotment.bits(), allotment.changed_to(blocks).bits()), Status::kOk);
  }
  void run_until(const std::function<bool()>& condition) {
    while (!condition()) pool.pass(control::TestPool::kRoundTrip / 4);
  }
  void await_first_request_of(const Entries& entries) {
    run_until([&] { return rig.word(raw(entries[0].block)).owner().state() == BlockState::kOffered; });
  }
  std::vector<offers::Offer> standing() {
    return pool.run(offers::read_inbox(manager, rig.layout, kReceiver)).value_or(offers::Inbox()).offers;
  }
  size_t accept_all() {
    size_t blocks = 0;
    for (offers::Offer offer : standing())
      blocks += pool.run(take_offer(*receiver, offer, [] { return true; })).entries.size();
    return blocks;
  }
  // Its agent fences and sweeps its slot, and another worker gets that.
  void restart(size_t head, std::unique_ptr<DeviceTenancy>& tenancy) {
    tenancy.reset();
    ASSERT_EQ(device::Rig::fence_slot(agents[head], clients[head]), Status::kOk);
    for (uint32_t block = 0; block < kBlocks; ++block) {
      if (rig.word(block).owner() == clients[head].holder()) rig.release(agents[head], block);
      if (block % 1024 == 0) rig.drain();
    }
    tenancy = join(head);
  }
  void clean_for(Duration time) {
    offers::OfferCleaner cleaner(manager, rig.layout);
    const Task<> cleaning = cleaner.run(std::nullopt);
    pool.pass(time);
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  Channel manager{pool, pool.sites[0].endpoint, Credential{rig.manager.identity()}};
  std::array<device::Client, 3> agents{rig.attach(0), rig.attach(1), rig.attach(2)};
  std::array<device::Client, 3> clients;
  std::unique_ptr<DeviceTenancy> giver = join(0), rival = join(1), receiver = join(2);
  uint32_t next_block = 0;
};

TEST_F(LargeOffers, OfOneWorkerNeverShareARecord) {
  std::vector<Entries> claims;
  claims.reserve(7);
  for (int count = 0; count < 7; ++count) claims.push_back(claim(*giver, kMaxBatch + 1));
  std::vector<Task<Published>> giving;
  for (const Entries& entries : claims) {
    giving.push_back(give(*giver, entries));
    pool.pass(control::TestPool::kRoundTrip / 4);
  }
  for (Task<Published>& each : giving) EXPECT_EQ(pool.run(std::move(each)), Published::kReady);
  EXPECT_EQ(accept_all(), 7 * (kMaxBatch + 1));
}

TEST_F(LargeOffers, OfTwoForWhichTheQuotaIsTooSmallOneIsRefusedWhole) {
  set_quota(2 * kLarge - 1);
  const Entries first = claim(*giver);
  const Entries second = claim(*rival);
  Task<Published> giving = give(*giver, first);
  const Task<Published> refused = give(*rival, second);
  pool.pass(1s);
  ASSERT_FALSE(giving.running() || refused.running());
  EXPECT_EQ(giving.result(), Published::kReady);
  EXPECT_EQ(rig.record(1).owned, kLarge);
  EXPECT_EQ(accept_all(), kLarge);
}

TEST_F(LargeOffers, TwoThatJustFitBothArrive) {
  set_quota(2 * kLarge);
  const Entries first = claim(*giver);
  const Entries second = claim(*rival);
  const Task<Published> giving = give(*giver, first);
  await_first_request_of(first);
  EXPECT_EQ(pool.run(give(*rival, second)), Published::kReady);
  EXPECT_EQ(accept_all(), 2 * kLarge);
}

TEST_F(LargeOffers, OneThatHasBegunOutlastsADrainOfItsReceiverAndARestartOfItsDevice) {
  const Entries entries = claim(*giver);
  const Task<Published> giving = give(*giver, entries);
  await_first_request_of(entries);
  set_quota(0);
  pool.reset_links();
  rig.open();
  EXPECT_EQ(rig.record(raw(kReceiver)).offered, kLarge);
  pool.pass(1s);
  EXPECT_FALSE(giving.running());
  EXPECT_EQ(accept_all(), kLarge);
  EXPECT_EQ(rig.record(raw(kReceiver)).offered, 0);
}

TEST_F(LargeOffers, TheRoomOfOneThatHasBegunLapsesWithItsReceiver) {
  const Entries entries = claim(*giver);
  Task<Published> giving = give(*giver, entries);
  await_first_request_of(entries);
  ASSERT_EQ(rig.fence(agents[2]), Status::kOk);
  EXPECT_EQ(pool.run(std::move(giving)), Published::kBeaten);
  const HeadRecord record = rig.record(raw(kReceiver));
  EXPECT_EQ(record.offered, 0);
  EXPECT_EQ(record.stale, kBlocks - rig.header().free);
}

TEST_F(LargeOffers, OneWhoseGiverDiesIsFreedThoughItsSlotIsTakenAgain) {
  const Entries entries = claim(*giver);
  Task<Published> giving = give(*giver, entries);
  run_until([&] { return rig.record(0).owned < kMaxBatch; });
  giving = {};
  restart(0, giver);
  clean_for(5s);
  EXPECT_EQ(rig.header().free, kBlocks);
  EXPECT_EQ(rig.record(raw(kReceiver)).offered, 0);
}

TEST_F(LargeOffers, OneWhoseAcceptorDiesIsFreedThoughItsSlotIsTakenAgain) {
  ASSERT_EQ(pool.run(give(*giver, claim(*giver))), Published::kReady);
  offers::Offer offer = standing().at(0);
  Task<Taken> taking = take_offer(*receiver, offer, [] { return true; });
  run_until([&] { return rig.record(2).owned > 0; });
  taking = {};
  restart(2, receiver);
  clean_for(5s);
  EXPECT_EQ(rig.header().free, kBlocks);
}

TEST_F(LargeOffers, OneWhoseGiverDiesIsFreedInASecondThoughItsSlotIsTakenAgain) {
  const Entries entries = claim(*giver);
  Task<Published> giving = give(*giver, entries);
  await_first_request_of(entries);
  giving = {};
  restart(0, giver);
  clean_for(1s);
  EXPECT_EQ(rig.header().free, kBlocks);
}

// The device was killed after the record's CAS, so no word shows that its acceptor was swept.
TEST_F(LargeOffers, OneWhoseAcceptorDiesBeforeItsFirstWordIsFreedInASecond) {
  const Entries entries = claim(*giver, 8);
  ASSERT_EQ(pool.run(publish(*giver, entries, {.to = kReceiver, .lifetime = 30s})), Published::kReady);
  const device::Client& acceptor = clients[raw(kReceiver)];
  ASSERT_EQ(
      acceptor.swap({standing().at(0).moved_to(rig.layout, OfferStage::kTaken, acceptor.holder().bits())}),
      Status::kOk);
  restart(2, receiver);
  clean_for(1s);
  EXPECT_EQ(rig.header().free, kBlocks);
}

TEST_F(LargeOffers, OneThatIsStuckStandsAndHidesNoOrphans) {
  const Entries stuck = claim(*giver);
  const auto stall = [this]() -> Task<bool> {
    co_await sleep(pool, 1h);
    co_return false;
  };
  const Task<Published> stalled = publish(*giver, stuck, {.to = kReceiver, .lifetime = 1h, .confirm = stall});
  const Entries orphan = claim(*rival, 1);
  ASSERT_EQ(rig.pass(rig.connect(clients[1].identity()), clients[2].offeree(), raw(orphan[0].block)),
            Status::kOk);
  clean_for(10s);
  EXPECT_EQ(rig.record(raw(kReceiver)).offered, 0);
  EXPECT_EQ(standing().size(), 1);
}

TEST(Terms, OutlastTheWrapOfTheirRecordsSerial) {
  const OfferState last_writing = OfferState(UINT64_MAX << 36).moved_to(OfferStage::kWriting, 0);
  const offers::Terms terms{.serial = last_writing.serial()};
  EXPECT_TRUE(terms.belong_to(last_writing.moved_to(OfferStage::kReady, 0)));
}

}  // namespace
}  // namespace tenure::worker
