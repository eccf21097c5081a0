#include <gtest/gtest.h>
#include <sys/stat.h>

#include "device/testing.h"

namespace tenure::device {
namespace {

using enum Status;

class DataTest : public testing::Test, public Rig {
 protected:
  explicit DataTest(Options options = {}) : Rig(std::move(options)) {}

  uint64_t file_bytes() const {
    struct stat status {};
    stat(options.memory.c_str(), &status);
    return status.st_blocks * 512;
  }
  void scrub_all() {
    while (device->scrub()) {
    }
  }

  Client alice = worker(0);
  Client bob = worker(1);
};

TEST_F(DataTest, OwnerReadsBackWhatItStored) {
  ASSERT_EQ(claim(alice, 7), kOk);
  EXPECT_EQ(alice.store(block(7) + 3, "hello"), kOk);
  EXPECT_EQ(alice.load(block(7) + 2, 7).text(), std::string("\0hello\0", 7));
}

TEST_F(DataTest, OnlyTheOwningHeadHasAccess) {
  ASSERT_EQ(claim(alice, 7), kOk);
  for (const Client& other : {bob, manager, newcomer(0)}) {
    EXPECT_EQ(other.load(block(7), 1).status(), kNotOwner);
    EXPECT_NE(other.store(block(7), "x"), kOk);
  }
  EXPECT_EQ(alice.load(block(8), 1).status(), kNotOwner);
  EXPECT_EQ(alice.load(block(7), 1).text(), std::string(1, '\0'));
}

TEST_F(DataTest, AnotherSlotOfTheHeadHasAccess) {
  const Client agent = attach(2);
  const Client first = join(agent, 0);
  ASSERT_EQ(claim(first, 7), kOk);
  EXPECT_EQ(join(agent, 1).store(block(7), "x"), kOk);
}

TEST_F(DataTest, OfferedBlockCannotBeAccessedUntilAccepted) {
  ASSERT_EQ(pass(manager, alice.offeree(), 7), kOk);
  EXPECT_EQ(alice.load(block(7), 1).status(), kNotOwner);
}

TEST_F(DataTest, HandleFailsAfterItsBlockIsClaimedAgain) {
  ASSERT_EQ(claim(alice, 7), kOk);
  const Word handle = word(7);
  EXPECT_EQ(alice.store(block(7), "x", handle), kOk);
  ASSERT_EQ(release(alice, 7), kOk);
  ASSERT_EQ(claim(alice, 7), kOk);
  EXPECT_EQ(alice.store(block(7), "y", handle), kNotOwner);
  EXPECT_EQ(alice.load(block(7), 1, handle).status(), kNotOwner);
}

TEST_F(DataTest, StoreAcrossSegmentsLandsWholeOrNotAtAll) {
  ASSERT_EQ(claim(alice, 511), kOk);
  EXPECT_EQ(alice.store(block(511) + (kBlockBytes - 2), "abcd"), kNotOwner);
  ASSERT_EQ(claim(alice, 512), kOk);
  EXPECT_EQ(alice.load(block(511) + (kBlockBytes - 2), 4).text(), std::string(4, '\0'));
  EXPECT_EQ(alice.store(block(511) + (kBlockBytes - 2), "abcd"), kOk);
  EXPECT_EQ(alice.load(block(512), 2).text(), "cd");
}

TEST_F(DataTest, OneRefusedRangeRefusesTheWholeLoad) {
  ASSERT_EQ(claim(alice, 7), kOk);
  ASSERT_EQ(alice.store(block(7), "abcd"), kOk);
  std::vector<Range> ranges{{block(7) + 2, 2}, {block(7), 1}};
  EXPECT_EQ(alice.send(Op::kLoad, bytes_of_all(ranges)).text(), "cda");
  ranges.insert(ranges.begin() + 1, {block(8), 1});
  const Reply reply = alice.send(Op::kLoad, bytes_of_all(ranges));
  EXPECT_EQ(reply.status(), kNotOwner);
  EXPECT_TRUE(reply.payload().empty());
}

TEST_F(DataTest, NewOwnerReadsZerosBeforeAndAfterItsFirstStore) {
  ASSERT_EQ(claim(alice, 7), kOk);
  ASSERT_EQ(alice.store(block(7), std::string(kBlockBytes, 's')), kOk);
  ASSERT_EQ(release(alice, 7), kOk);
  ASSERT_EQ(claim(bob, 7), kOk);
  std::string expected(kBlockBytes, '\0');
  EXPECT_TRUE(bob.load(block(7), kBlockBytes).text() == expected);
  ASSERT_EQ(bob.store(block(7) + 5000, "b"), kOk);
  expected[5000] = 'b';
  EXPECT_TRUE(bob.load(block(7), kBlockBytes).text() == expected);
}

TEST_F(DataTest, HandOverKeepsTheContentsAndAWithdrawnOneDoesNot) {
  ASSERT_EQ(claim(alice, 7, 2), kOk);
  ASSERT_EQ(alice.store(block(7), "kept"), kOk);
  ASSERT_EQ(alice.store(block(8), "lost"), kOk);
  ASSERT_EQ(pass(alice, bob.offeree(), 7, 2), kOk);
  ASSERT_EQ(release(manager, 8), kOk);
  scrub_all();
  ASSERT_EQ(claim(bob, 7, 2), kOk);
  EXPECT_EQ(bob.load(block(7), 4).text(), "kept");
  EXPECT_EQ(bob.load(block(8), 4).text(), std::string(4, '\0'));
}

TEST_F(DataTest, LoadsTakeNoMemory) {
  ASSERT_EQ(claim(alice, 7, 2), kOk);
  ASSERT_EQ(alice.store(block(7), "x"), kOk);
  const uint64_t before = file_bytes();
  EXPECT_EQ(alice.load(block(7), 2 * kBlockBytes).status(), kOk);
  EXPECT_EQ(alice.load(layout.labels.start, 4 << 20).status(), kOk);
  EXPECT_EQ(alice.load(layout.offer_bodies.at(9), kOfferBodyBytes).status(), kOk);
  EXPECT_EQ(file_bytes(), before);
}

TEST_F(DataTest, ScrubGivesBackOnlyWhatNobodyCanRead) {
  const uint64_t empty = file_bytes();
  ASSERT_EQ(claim(alice, 500, 30), kOk);
  for (uint32_t i = 500; i < 530; ++i) ASSERT_EQ(alice.store(block(i), "data"), kOk);
  ASSERT_EQ(release(alice, 501, 29), kOk);
  ASSERT_EQ(claim(bob, 501), kOk);
  open();  // the list of what to scrub outlives the server
  scrub_all();
  EXPECT_EQ(file_bytes(), empty + 4096);
  EXPECT_EQ(connect(alice.identity()).load(block(500), 4).text(), "data");
}

class BudgetTest : public DataTest {
 protected:
  BudgetTest() : DataTest({.memory_budget = 3 * 4096}) { claim(alice, 0, 4); }
};

TEST_F(BudgetTest, StorePastTheBudgetLandsNoByte) {
  ASSERT_EQ(alice.store(block(0), std::string(8192, 'a')), kOk);
  EXPECT_EQ(alice.store(block(0) + 8000, std::string(8192, 'b')), kNoMemory);
  EXPECT_EQ(alice.load(block(0) + 8191, 2).text(), std::string("a\0", 2));
  EXPECT_EQ(drain().rbegin()[1].result, kNoMemory);
}

TEST_F(BudgetTest, OverwritingNeedsNoMoreMemory) {
  ASSERT_EQ(alice.store(block(0), std::string(3 * 4096, 'a')), kOk);
  EXPECT_EQ(alice.store(block(1), "b"), kNoMemory);
  EXPECT_EQ(alice.store(block(0) + 4000, std::string(200, 'b')), kOk);
}

TEST_F(BudgetTest, ReleasedMemoryIsUsableWithoutWaitingForAScrub) {
  ASSERT_EQ(alice.store(block(0), std::string(3 * 4096, 'a')), kOk);
  ASSERT_EQ(release(alice, 0), kOk);
  EXPECT_EQ(alice.store(block(1), std::string(3 * 4096, 'b')), kOk);
}

TEST_F(BudgetTest, RestartRemembersWhatIsResident) {
  ASSERT_EQ(alice.store(block(2) + 4096, std::string(3 * 4096, 'a')), kOk);
  open();
  alice = connect(alice.identity());
  EXPECT_EQ(alice.store(block(2), "b"), kNoMemory);
  EXPECT_EQ(alice.store(block(2) + 4096, "b"), kOk);
}

}  // namespace
}  // namespace tenure::device
