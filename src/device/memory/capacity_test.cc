#include <gtest/gtest.h>

#include <random>

#include "device/memory/piece.h"
#include "device/memory/testing.h"
#include "device/memory/testing_image.h"

namespace tenure::device {
namespace {

class CapacityTest : public testing::Test, protected Rig {
 protected:
  CapacityTest() : Rig({.memory_budget = 8 * kBlockBytes, .overcommit = false}) {}

  void tend() { device->tend_memory(now += 1s); }
  void set_budget(BlockCount blocks, bool overcommit = false) {
    options.memory_budget = blocks * kBlockBytes;
    device->set_memory_budget(options.memory_budget, overcommit);
    tend();
  }
  void restart() {
    open();
    alice = connect(alice.identity());
  }
  Status fill(uint32_t first, uint32_t count = 1) const {
    const std::string piece(256 << 10, 'x');
    for (uint64_t at = 0; at < count * kBlockBytes; at += piece.size()) {
      if (const Status status = alice.store(address_of(Block{first}) + at, piece); status != Status::kOk)
        return status;
    }
    return Status::kOk;
  }

  DeviceTime now = kStart;
  Client alice = worker(0);
};

TEST_F(CapacityTest, OnlyTheFirstBlocksAreClaimedOrOffered) {
  EXPECT_EQ(header().free, 8);
  EXPECT_EQ(alice.batch(passing(alice.holder(), 0, 10)).misses().size(), 2);
  EXPECT_EQ(pass(manager, alice.offeree(), 8), Status::kMismatch);
  EXPECT_EQ(header().free, 0);
  EXPECT_EQ(fill(0, 8), Status::kOk);
}

TEST_F(CapacityTest, ABlockThatWasPromisedItsMemoryCountsInFullPastAFallenCapacity) {
  ASSERT_EQ(claim(alice, 5, 3), Status::kOk);
  set_budget(4);
  for (int start = 0; start < 3; ++start, restart()) EXPECT_EQ(header().free, 1);
  EXPECT_EQ(alice.batch(passing(alice.holder(), 0, 4)).misses().size(), 3);
  ASSERT_EQ(release(alice, 7), Status::kOk);
  EXPECT_EQ(claim(alice, 1), Status::kOk);
}

// As 0.5.0 left it.
TEST_F(CapacityTest, PromisedBlocksCountInFullInAMemoryThatKeptNoNumberOfThem) {
  ASSERT_EQ(claim(alice, 5, 3), Status::kOk);
  set_budget(4);
  device.reset();
  write_into(options.memory, offsetof(Superblock, promised), bytes_of(uint64_t{0}));
  restart();
  EXPECT_EQ(header().free, 1);
}

TEST_F(CapacityTest, ARestartTellsPromisedBlocksFromOvercommittedOnes) {
  set_budget(8, true);
  ASSERT_EQ(claim(alice, 100), Status::kOk);
  set_budget(8);
  ASSERT_EQ(claim(alice, 5, 3), Status::kOk);
  set_budget(4);
  ASSERT_EQ(header().free, 1);
  restart();
  EXPECT_EQ(header().free, 1);
}

TEST_F(CapacityTest, ABlockThatWasPromisedNothingCountsAsThePagesThatItHas) {
  set_budget(8, true);
  ASSERT_EQ(claim(alice, 100, 256), Status::kOk);
  for (uint32_t number = 100; number < 356; ++number)
    ASSERT_EQ(alice.store(block(number), std::string(2 * kPageBytes, 'x')), Status::kOk);
  restart();
  EXPECT_EQ(header().free, 7);
  ASSERT_EQ(release(alice, 100, 100), Status::kOk);
  EXPECT_EQ(header().free, 7);
}

TEST_F(CapacityTest, BlocksThatWereGrantedAroundALoweredBudgetCanAllBeWritten) {
  set_budget(8, true);
  ASSERT_EQ(claim(alice, 4, 4), Status::kOk);
  set_budget(4);
  ASSERT_EQ(claim(alice, 0, 4), Status::kOk);
  EXPECT_EQ(fill(0, 8), Status::kOk);
  ASSERT_EQ(release(alice, 4, 4), Status::kOk);
  tend();
  EXPECT_EQ(device->backing().budget, 4 * kBlockBytes);
}

TEST_F(CapacityTest, GrantedBlocksCanBeWrittenAfterARestartWithALowerBudget) {
  ASSERT_EQ(claim(alice, 0, 8), Status::kOk);
  options.memory_budget = 2 * kBlockBytes;
  restart();
  restart();
  EXPECT_EQ(fill(0, 8), Status::kOk);
}

TEST_F(CapacityTest, ReleasingAnUnwrittenBlockPastTheCapacityMakesNoRoom) {
  set_budget(8, true);
  ASSERT_EQ(claim(alice, 100, 50), Status::kOk);
  ASSERT_EQ(fill(100, 8), Status::kOk);
  set_budget(8);
  ASSERT_EQ(release(alice, 107, 43), Status::kOk);
  EXPECT_EQ(header().free, 1);
  EXPECT_EQ(alice.batch(passing(alice.holder(), 0, 8)).misses().size(), 7);
  EXPECT_EQ(fill(0), Status::kOk);
}

TEST_F(CapacityTest, AStoreFailsBeforeTheProcessWouldPassItsLimit) {
  const auto limit = std::make_shared<uint64_t>(100 * kBlockBytes);
  options.memory_left = [limit](uint64_t resident) { return beyond(*limit, resident); };
  restart();
  ASSERT_EQ(claim(alice, 0, 8), Status::kOk);
  *limit = 3 * kBlockBytes;
  EXPECT_EQ(fill(0, 8), Status::kNoMemory);
  EXPECT_LE(device->backing().resident, *limit);
  EXPECT_EQ(fill(0, 2), Status::kOk);
  *limit = 100 * kBlockBytes;
  EXPECT_EQ(fill(0, 8), Status::kOk);
}

TEST_F(CapacityTest, NoWriteFailsHoweverTheBudgetChanges) {
  std::mt19937 random(1);
  unsigned filled = 0;
  for (int step = 0; step < 1000; ++step) {
    const uint32_t block = random() % 12;
    const unsigned kind = random() % 32;
    if (kind == 0) restart();
    if (kind < 3) set_budget(1 + random() % 12);
    if (kind % 4 == 0) tend();
    if (word(block).is_free() || kind < 8) {
      const bool granted = claim(alice, block) == Status::kOk;
      ASSERT_TRUE(!granted || block < options.memory_budget / kBlockBytes) << step;
    } else if (kind < 14) {
      ASSERT_EQ(release(alice, block), Status::kOk);
    } else {
      ASSERT_EQ(fill(block), Status::kOk) << step;
      ++filled;
    }
    drain();
  }
  EXPECT_GT(filled, 100);
}

}  // namespace
}  // namespace tenure::device
