#include <gtest/gtest.h>

#include <thread>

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

}  // namespace
}  // namespace tenure::device
