#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

// Alice holds blocks 500 to 529, which lie in two segments. Claiming them again renews them.
class RenewalTest : public testing::Test, public Rig {
 protected:
  RenewalTest() { claim(alice, 500, 30); }

  Client alice = worker(0);
};

TEST_F(RenewalTest, BlanksAndEndsTheOldHandles) {
  ASSERT_EQ(alice.store(block(500), "page"), kOk);
  ASSERT_EQ(alice.store(block(529), std::string(kBlockBytes, 'w')), kOk);
  const Word old = word(500);
  ASSERT_EQ(claim(alice, 500, 30), kOk);
  EXPECT_EQ(word(500), old.passed_to(alice.holder()));
  EXPECT_EQ(alice.store(block(500), "late", old), kNotOwner);
  EXPECT_EQ(alice.read<uint32_t>(block(500)), 0);
  EXPECT_TRUE(alice.load(block(529), kBlockBytes).text() == std::string(kBlockBytes, '\0'));
  EXPECT_EQ(disagreement(), "");
}

TEST_F(RenewalTest, ARepeatMissesWithTheWordThatWasSentAndBlanksNothing) {
  const std::vector<Cas> renewal = passing(alice.holder(), 500);
  ASSERT_EQ(alice.swap(renewal), kOk);
  ASSERT_EQ(alice.store(block(500), "new"), kOk);
  const Miss miss = alice.batch(renewal).misses().at(0);
  EXPECT_EQ(miss.status, kMismatch);
  EXPECT_EQ(miss.seen, renewal[0].desired);
  EXPECT_EQ(alice.load(block(500), 3).text(), "new");
}

TEST_F(RenewalTest, AQuotaRefusesItOnlyToAHeadThatIsAboveItsShare) {
  const Address allotment = layout.policy.at(0) + offsetof(PolicyRecord, allotment);
  const Allotment all = Allotment().changed_to(record(0).owned);
  ASSERT_EQ(manager.swap(allotment, 0, all.bits()), kOk);
  EXPECT_EQ(claim(alice, 0), kQuota);
  EXPECT_EQ(claim(alice, 500, 30), kOk);
  ASSERT_EQ(manager.swap(allotment, all.bits(), all.changed_to(all.limit() - 1).bits()), kOk);
  EXPECT_EQ(claim(alice, 500, 30), kQuota);
  EXPECT_EQ(disagreement(), "");
}

TEST_F(RenewalTest, ADrainRefusesItAndLeavesWordAndBytes) {
  ASSERT_EQ(alice.store(block(500), "kept"), kOk);
  const Address admitting = layout.header.start + offsetof(ControlHeader, admitting);
  ASSERT_EQ(manager.swap(admitting, ControlHeader::kServing, ControlHeader::kDraining), kOk);
  const std::vector<Cas> renewal = passing(alice.holder(), 500);
  const Miss miss = alice.batch(renewal).misses().at(0);
  EXPECT_EQ(miss.status, kQuota);
  EXPECT_EQ(miss.seen, renewal[0].expect);
  EXPECT_EQ(drain().back().result, kDraining);
  EXPECT_EQ(header().rejections, 0);
  EXPECT_EQ(alice.load(block(500), 4).text(), "kept");
}

TEST_F(RenewalTest, AFenceRefusesIt) {
  ASSERT_EQ(fence(alice), kOk);
  EXPECT_EQ(claim(alice, 500), kFenced);
}

TEST_F(RenewalTest, AChainThatMissesHalfWayLeavesTheCountsRight) {
  std::vector<Cas> chain = passing(alice.holder(), 500, 30);
  chain[20].expect = Word(chain[20].expect).passed_to(alice.holder()).bits();
  chain.insert(chain.begin(), kChainPrefix);
  EXPECT_EQ(alice.batch(chain).misses().at(0).index, 20);
  EXPECT_EQ(disagreement(), "");
}

}  // namespace
}  // namespace tenure::device
