#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

class LatencyTest : public testing::Test, public Rig {
 protected:
  Duration time_claim(const Client& by, uint32_t first, uint32_t count = 1) const {
    return by.batch(passing(by.holder(), first, count)).due - by.now;
  }
  Client agent = attach(0);
  Client alice = join(agent);
  Client bob = worker(1);
};

TEST_F(LatencyTest, BatchPaysOneAccessPlusItsSize) {
  EXPECT_EQ(time_claim(alice, 0), 1500ns);
  EXPECT_EQ(time_claim(alice, 512, 512), 1500ns + 4096ns / 22);
}

TEST_F(LatencyTest, OnlyDifferentRequestsQueueAndOnlyOnOneLine) {
  EXPECT_EQ(time_claim(alice, 0, 2), 1500ns);
  EXPECT_EQ(time_claim(bob, 7), 3000ns);
  EXPECT_EQ(time_claim(bob, 8), 1500ns);
  EXPECT_EQ(time_claim(alice.at(kStart + 2us), 2), 2500ns);
  EXPECT_EQ(time_claim(alice.at(kStart + 5us), 3), 1500ns);
}

TEST_F(LatencyTest, FencedHostHoldsUpNobody) {
  ASSERT_EQ(fence(alice), Status::kOk);
  for (int i = 0; i < 10; ++i) time_claim(alice, 0);
  EXPECT_EQ(time_claim(bob, 0), 1500ns);
}

TEST_F(LatencyTest, DataPaysSizeOverBandwidth) {
  ASSERT_EQ(claim(alice, 0), Status::kOk);
  EXPECT_EQ(alice.load(block(0), 2200).due - kStart, 700ns);
  EXPECT_EQ(alice.send_store(block(0), Bytes(2200)).due - kStart, 850ns);
}

TEST_F(LatencyTest, ALoadOfNoRangesPaysOneAccess) {
  EXPECT_EQ(alice.send(Op::kLoad, {}).due - kStart, 600ns);
}

TEST_F(LatencyTest, AHostsBytesQueueOnItsLinkOverAllItsConnections) {
  ASSERT_EQ(claim(alice, 0), Status::kOk);
  Identity bulk = alice.identity();
  bulk.purpose = Purpose::kBulk;
  const Client second = connect(bulk);
  for (int sent = 1; sent <= 100; ++sent) {
    const Client& by = sent % 2 == 0 ? alice : second;
    ASSERT_EQ(by.load(block(0), 22'000).due - kStart, sent * 1us + 600ns);
    ASSERT_EQ(by.send_store(block(0), Bytes(22'000)).due - kStart, sent * 1us + 750ns);
  }
  EXPECT_EQ(alice.at(kStart + 40us).load(block(0), 22'000).due - kStart, 101us + 600ns);
  // An idle link saves nothing up.
  EXPECT_EQ(alice.at(kStart + 1ms).load(block(0), 22'000).due - kStart, 1001us + 600ns);
  EXPECT_EQ(alice.at(kStart + 1ms).load(block(0), 22'000).due - kStart, 1002us + 600ns);
}

TEST_F(LatencyTest, AFullLinkDelaysNoClaimAndNoOtherHost) {
  ASSERT_EQ(claim(alice, 0), Status::kOk);
  ASSERT_EQ(claim(bob, 8), Status::kOk);
  for (int i = 0; i < 100; ++i) {
    alice.load(block(0), 22'000);
    alice.send_store(block(0), Bytes(22'000));
  }
  EXPECT_EQ(time_claim(alice, 16), 1500ns);
  EXPECT_EQ(alice.load(layout.table.at(0), sizeof(Word)).due - kStart, 600ns);
  EXPECT_EQ(bob.load(block(8), 2200).due - kStart, 700ns);
}

TEST_F(LatencyTest, AFencedWorkersStoresTakeNothingOfItsSuccessorsLink) {
  ASSERT_EQ(fence(alice), Status::kOk);
  const Client successor = worker(0);
  ASSERT_EQ(claim(successor, 0), Status::kOk);
  alice.send_store(block(0), Bytes(22'000));
  EXPECT_EQ(successor.send_store(block(0), Bytes(2200)).due - kStart, 850ns);
}

TEST_F(LatencyTest, CommandsPayTheMailboxAndAManagersRingAManagerCommand) {
  EXPECT_EQ(agent.send(Op::kOpenSlot, bytes_of(SlotCommand{Epoch{1}, Slot{1}})).due - kStart, 200us);
  EXPECT_EQ(agent.send(Op::kAttach, bytes_of(Attach{record(0).tenancy, 9})).due - kStart, 200us);
  EXPECT_EQ(manager.send(Op::kRing, bytes_of(Head{1})).due - kStart, 10ms);
  EXPECT_EQ(bob.send(Op::kRing, bytes_of(Head{0})).due - kStart, 750ns);
}

TEST_F(LatencyTest, EachProfileHasItsOwnCosts) {
  for (const auto& [name, cost] : {std::pair{"multi-headed", 600ns}, {"harsh", 4500ns}, {"none", 0ns}}) {
    options.latency = name;
    open();
    EXPECT_EQ(time_claim(connect(alice.identity()), 0), cost);
  }
}

}  // namespace
}  // namespace tenure::device
