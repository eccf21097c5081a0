#include <gtest/gtest.h>

#include <thread>

#include "core/protocol/offer_body.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

TEST(Inboxes, TakeNoRecordForAHeadThatIsNotAttached) {
  Rig rig;
  const Client giver = rig.worker(0);
  const uint64_t writing = OfferState().moved_to(OfferStage::kWriting, giver.holder().bits()).bits();
  const Address record = rig.layout.offers.at(Layout::offer_index(Head{1}, 0));
  EXPECT_EQ(giver.swap(record, 0, writing), Status::kDenied);
  rig.attach(1);
  EXPECT_EQ(giver.swap(record, 0, writing), Status::kOk);
}

TEST(Chains, LetNoStoreComeBetweenABlocksRenewalAndItsOffer) {
  Rig rig({.lanes = 2});
  const Client agent = rig.attach(0);
  const Client worker = rig.join(agent);
  const Client sibling = rig.join(agent, 1).on(1);
  ASSERT_EQ(rig.claim(worker, 0), Status::kOk);
  for (int round = 0; round < 300; ++round) {
    const Cas renewal = rig.passing(worker.holder(), 0).at(0);
    const Cas offer{renewal.address, renewal.desired,
                    Word(renewal.desired).passed_to(worker.offeree()).bits()};
    {
      std::atomic<bool> begun = false;
      const std::jthread storing([&] {
        for (int count = 0; count < 1000 && sibling.store(block(0), "late") == Status::kOk; ++count)
          begun = true;
        begun = true;
      });
      while (!begun) std::this_thread::yield();
      EXPECT_EQ(worker.swap({kChainPrefix, renewal, offer}), Status::kOk);
    }
    ASSERT_EQ(rig.claim(worker, 0), Status::kOk);
    ASSERT_EQ(worker.load(block(0), 4).text(), std::string(4, 0));
    rig.drain();
    rig.sink.records.clear();
  }
}

TEST(Inboxes, KeepTheirLastRecordsForTheirOwnHost) {
  Rig rig;
  const Client other = rig.worker(0);
  const Client own = rig.worker(1);
  const auto begins = [&](const Client& giver, uint32_t entry) {
    return giver.swap(rig.layout.offers.at(Layout::offer_index(Head{1}, entry)), 0,
                      OfferState().moved_to(OfferStage::kWriting, giver.holder().bits()).bits());
  };
  EXPECT_EQ(begins(other, kOffersOfOthers - 1), Status::kOk);
  EXPECT_EQ(begins(other, kOffersOfOthers), Status::kDenied);
  EXPECT_EQ(begins(own, kOffersOfOthers), Status::kOk);
}

TEST(Inboxes, SeemFullToOtherHostsOnceOnlyThoseAreLeft) {
  Rig rig;
  const Client other = rig.worker(0);
  const Client own = rig.worker(1);
  const auto unused_to = [&](const Client& client) {
    const auto inbox =
        client.read<std::array<OfferState, kOffersPerHead>>(rig.layout.offers.at(kOffersPerHead));
    return std::ranges::count(inbox, OfferStage::kUnused, &OfferState::stage);
  };
  const uint64_t writing = OfferState().moved_to(OfferStage::kWriting, other.holder().bits()).bits();
  for (uint32_t entry = 0; entry < kOffersOfOthers; ++entry) {
    ASSERT_EQ(unused_to(other), (entry + 8 > kOffersOfOthers ? kOffersOfOthers : kOffersPerHead) - entry);
    ASSERT_EQ(other.swap(rig.layout.offers.at(Layout::offer_index(Head{1}, entry)), 0, writing), Status::kOk);
  }
  EXPECT_EQ(unused_to(other), 0);
  EXPECT_EQ(unused_to(own), kOffersPerHead - kOffersOfOthers);
}

// Head 0 may hold four blocks, and has given three to head 1.
class OpenGive : public testing::Test {
 protected:
  OpenGive() {
    const Address allotment = rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment);
    EXPECT_EQ(rig.manager.swap(allotment, 0, Allotment().changed_to(4).bits()), Status::kOk);
    EXPECT_EQ(rig.claim(giver, 0, 3), Status::kOk);
    const uint64_t record = Layout::offer_index(Head{1}, 0);
    const OfferState writing = OfferState().moved_to(OfferStage::kWriting, giver.holder().bits());
    EXPECT_EQ(giver.swap(rig.layout.offers.at(record), 0, writing.bits()), Status::kOk);
    Bytes body = copy_of(bytes_of(offers::Terms{writing.serial(), kStart + 60s, receiver.offeree(), 3}));
    for (uint32_t block = 0; block < 3; ++block)
      append(body, bytes_of(offers::Item{Block{block}, rig.word(block).freed().generation()}));
    EXPECT_EQ(giver.send_store(rig.layout.offer_bodies.at(record), body, Word(writing.bits())).status(),
              Status::kOk);
    EXPECT_EQ(rig.pass(giver, receiver.offeree(), 0, 3), Status::kOk);
    const OfferState ready = writing.moved_to(OfferStage::kReady, writing.party());
    EXPECT_EQ(giver.swap(rig.layout.offers.at(record), writing.bits(), ready.bits()), Status::kOk);
  }
  // How many more it is granted.
  uint32_t claims(const Client& worker) {
    const uint32_t first = next;
    while (next < first + 10 && rig.claim(worker, next) == Status::kOk) ++next;
    return next - first;
  }

  Rig rig;
  Client giver = rig.worker(0);
  Client receiver = rig.worker(1);
  uint32_t next = 3;
};

TEST_F(OpenGive, CountsAgainstItsGiversQuotaUntilItIsAcceptedOrFreed) {
  EXPECT_EQ(claims(giver), 1);
  ASSERT_EQ(rig.claim(receiver, 0, 2), Status::kOk);
  EXPECT_EQ(claims(giver), 2);
  ASSERT_EQ(rig.release(rig.manager, 2), Status::kOk);
  EXPECT_EQ(claims(giver), 1);
  EXPECT_EQ(rig.record(0).given, 0);
}

TEST_F(OpenGive, StillDoesAfterARestartOfTheDeviceAndOfTheGiver) {
  rig.open();
  EXPECT_EQ(claims(rig.worker(0)), 1);
  ASSERT_EQ(rig.claim(rig.connect(receiver.identity()), 0, 3), Status::kOk);
  EXPECT_EQ(rig.record(0).given, 0);
}

}  // namespace
}  // namespace tenure::device
