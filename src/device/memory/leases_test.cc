#include <gtest/gtest.h>

#include "core/protocol/lease.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

class Lease : public testing::Test {
 protected:
  // A new incarnation of head 0 claims that block, and gets a lease at that time.
  Client lease(uint32_t block, DeviceTime time) {
    Client worker = rig.worker(0).at(time);
    EXPECT_EQ(rig.claim(worker, block), Status::kOk);
    worker.read<HeadRecord>(rig.layout.heads.at(0));
    return worker;
  }
  std::vector<uint32_t> listed_at(DeviceTime time, Stale kind = Stale::kOfIncarnations) const {
    const Reply reply =
        rig.manager.at(time).load(rig.layout.stale[raw(kind)].start, 2000 * sizeof(StaleBlock));
    std::vector<uint32_t> blocks;
    for (const StaleBlock& entry : read_all<StaleBlock>(reply.payload())) {
      if (!entry.word.is_free()) blocks.push_back(raw(entry.block));
    }
    return blocks;
  }

  Rig rig;
};

TEST_F(Lease, KeepsAFencedHostsBlocksFromEverySweeperUntilItEndsEvenAcrossARestart) {
  ASSERT_EQ(rig.fence(lease(7, kStart)), Status::kOk);
  rig.open();
  EXPECT_TRUE(listed_at(kStart + kTakeLease).empty());
  EXPECT_EQ(rig.release(rig.manager.at(kStart + kTakeLease), 7), Status::kMismatch);
  EXPECT_EQ(rig.header().rejections, 0);
  EXPECT_EQ(listed_at(kStart + kSweepWaitsFor), std::vector<uint32_t>{7});
  EXPECT_EQ(rig.release(rig.manager.at(kStart + kSweepWaitsFor), 7), Status::kOk);
  EXPECT_EQ(rig.disagreement(), "");
}

TEST_F(Lease, OfALaterIncarnationDelaysNoSweepOfAnEarlierOne) {
  lease(1, kStart);
  ASSERT_EQ(rig.fence(lease(2, kStart + 1s)), Status::kOk);
  EXPECT_EQ(listed_at(kStart + kSweepWaitsFor), std::vector<uint32_t>{1});
}

TEST_F(Lease, KeepsOutTheLastIncarnationOfAWrapUntilThatCanSweep) {
  lease(1, kStart);
  for (uint32_t number = 2; number < 1U << kIncarnationBits; ++number) {
    ASSERT_EQ(rig.try_attach(0), Status::kOk);
    if (number % 1024 == 0) rig.drain();
  }
  const Attach attach{rig.record(0).tenancy, UINT64_MAX};
  EXPECT_EQ(rig.newcomer(0).at(kStart + kTakeLease).command(Op::kAttach, attach), Status::kUnswept);
  EXPECT_EQ(rig.newcomer(0).at(kStart + kSweepWaitsFor).command(Op::kAttach, attach), Status::kOk);
  EXPECT_EQ(listed_at(kStart + kSweepWaitsFor), std::vector<uint32_t>{1});
}

TEST_F(Lease, OutlastsASlotsFenceOnlyIfItsWorkerMayLive) {
  const Client agent = rig.attach(0);
  const Client alive = rig.join(agent, 0);
  const Client dead = rig.join(agent, 1);
  ASSERT_EQ(rig.claim(alive, 7), Status::kOk);
  ASSERT_EQ(rig.claim(dead, 8), Status::kOk);
  alive.read<HeadRecord>(rig.layout.heads.at(0));
  ASSERT_EQ(agent.command(Op::kFenceSlot, SlotCommand{alive.identity().epoch, Slot{0}, {}, 1}), Status::kOk);
  ASSERT_EQ(rig.fence_slot(agent, alive), Status::kOk);
  ASSERT_EQ(rig.fence_slot(agent, dead), Status::kOk);
  rig.join(agent, 2).at(kStart + 1s).read<HeadRecord>(rig.layout.heads.at(0));  // a sibling's does not count
  rig.open();
  EXPECT_EQ(listed_at(kStart + kTakeLease, Stale::kOfSlots), std::vector<uint32_t>{8});
  EXPECT_EQ(rig.release(rig.manager, 8), Status::kOk);
  EXPECT_EQ(rig.release(rig.manager.at(kStart + kTakeLease), 7), Status::kMismatch);
  EXPECT_EQ(listed_at(kStart + kSweepWaitsFor, Stale::kOfSlots), std::vector<uint32_t>{7});
  EXPECT_EQ(rig.release(rig.manager.at(kStart + kSweepWaitsFor), 7), Status::kOk);
  EXPECT_EQ(rig.disagreement(), "");
}

TEST_F(Lease, IsNotRenewedOnceFenced) {
  const Client worker = lease(1, kStart);
  ASSERT_EQ(rig.fence(worker), Status::kOk);
  EXPECT_EQ(worker.at(kStart + 1s).load(rig.layout.heads.at(0), sizeof(HeadRecord)).status(),
            Status::kFenced);
  EXPECT_EQ(listed_at(kStart + kSweepWaitsFor), std::vector<uint32_t>{1});
}

}  // namespace
}  // namespace tenure::device
