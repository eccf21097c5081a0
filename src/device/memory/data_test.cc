#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>

#include "device/memory/memory.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

class DataTest : public testing::Test, public Rig {
 protected:
  explicit DataTest(DeviceOptions options = {}) : Rig(std::move(options)) {}

  uint64_t file_bytes() const {
    struct stat status {};
    stat(options.memory.c_str(), &status);
    return status.st_blocks * 512;
  }
  // Lets so much time pass, with all the background work that it brings.
  void tend(Duration time = 10s) {
    for (const DeviceTime end = now + time; now < end; now += 1s) {
      while (device->tend_memory(now)) continue;
    }
  }
  Backing backing() const { return manager.read<Backing>(layout.backing.start); }

  DeviceTime now = kStart;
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

TEST_F(DataTest, AnotherSlotOfTheHeadLoadsFreelyAndStoresOnlyByPermit) {
  const Client agent = attach(2);
  const Client first = join(agent, 0);
  ASSERT_EQ(claim(first, 7), kOk);
  const Client sibling = join(agent, 1);
  EXPECT_EQ(sibling.store(block(7), "x", word(7)), kOk);
  EXPECT_EQ(sibling.store(block(7), "y"), Status::kNotOwner);
  EXPECT_EQ(sibling.load(block(7), 1).text(), "x");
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
  tend();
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

TEST_F(DataTest, MemoryIsReusedFromOwnerToOwnerAndGivenBackOnceIdle) {
  const uint64_t empty = file_bytes();
  const std::string whole(kBlockBytes, 'w');
  for (uint32_t i = 0; i < 20; ++i) {
    const Client& owner = i % 2 == 0 ? alice : bob;
    ASSERT_EQ(claim(owner, 50 * i), kOk);
    ASSERT_EQ(owner.store(block(50 * i), whole), kOk);
    ASSERT_EQ(release(owner, 50 * i), kOk);
  }
  tend(1s);
  EXPECT_EQ(file_bytes(), empty + kBlockBytes + kChunkBytes);
  tend();
  EXPECT_EQ(file_bytes(), empty);
  EXPECT_EQ(backing().resident, 0);
}

TEST_F(DataTest, ASmallStoreCostsOnePage) {
  const uint64_t empty = file_bytes();
  ASSERT_EQ(claim(alice, 0, 1024), kOk);
  for (uint32_t i = 0; i < 1024; ++i) ASSERT_EQ(alice.store(block(i) + 1000 * i / 8 * 8, uint64_t{i}), kOk);
  tend();
  EXPECT_EQ(file_bytes(), empty + 1024 * kPageBytes);
  EXPECT_EQ(backing().used, 1024 * kPageBytes);
}

TEST_F(DataTest, ARestartGivesBackOnlyWhatNobodyCanRead) {
  const uint64_t empty = file_bytes();
  ASSERT_EQ(claim(alice, 500, 30), kOk);
  for (uint32_t i = 500; i < 530; ++i) ASSERT_EQ(alice.store(block(i), std::string(kChunkBytes, 'd')), kOk);
  ASSERT_EQ(release(alice, 501, 29), kOk);
  open();
  EXPECT_EQ(file_bytes(), empty + kChunkBytes);
  EXPECT_EQ(backing().used, kChunkBytes);
  EXPECT_EQ(connect(alice.identity()).load(block(500), 4).text(), "dddd");
}

TEST_F(DataTest, SomeMemoryIsKeptReadyButNotMuchOfASmallBudget) {
  options.memory_ready = 4 << 20;
  open();
  tend();
  EXPECT_EQ(backing().resident, 4 << 20);
  options.memory_budget = 8 << 20;
  open();
  tend();
  EXPECT_EQ(backing().resident, 1 << 20);
  EXPECT_EQ(backing().budget, 8 << 20);
}

TEST_F(DataTest, ABudgetHoldsAsManyWholeBlocksAsItSaysHoweverItWasUsedBefore) {
  options.memory_budget = 4 * kBlockBytes;
  open();
  alice = connect(alice.identity());
  const uint64_t empty = file_bytes();
  ASSERT_EQ(claim(alice, 0, 1030), kOk);
  for (uint32_t i = 6; i < 1030; ++i) ASSERT_EQ(alice.store(block(i), "small"), kOk);
  for (uint32_t i = 6; i < 1030; i += 64) ASSERT_EQ(release(alice, i, 63), kOk);  // each chunk keeps a page
  const std::string whole(kBlockBytes, 'w');
  for (uint32_t i = 0; i < 3; ++i) ASSERT_EQ(alice.store(block(i), whole), kOk);
  EXPECT_EQ(alice.store(block(3), whole), kNoMemory);
  for (uint32_t i = 6 + 63; i < 1030; i += 64) ASSERT_EQ(release(alice, i), kOk);
  EXPECT_EQ(alice.store(block(3), whole), kOk);
  EXPECT_EQ(alice.store(block(4), "x"), kNoMemory);
  EXPECT_LE(file_bytes(), empty + options.memory_budget + kChunkBytes);
}

TEST_F(DataTest, StoresFailOnlyOnceTheWholeBudgetShowsAsUsedThoughAThirdOfItIsIndexes) {
  options.memory_budget = 4 * kBlockBytes;
  open();
  alice = connect(alice.identity());
  ASSERT_EQ(claim(alice, 0, 1100), kOk);
  for (uint32_t i = 0; alice.store(block(i), std::string(2 * kPageBytes, 'x')) == kOk;) ++i;
  tend();
  EXPECT_GE(backing().used, options.memory_budget);
}

TEST_F(DataTest, PagesThatOneLaneFreedServeAnotherAtTheBudget) {
  options.memory_budget = 500 * kPageBytes;
  options.lanes = 2;
  open();
  alice = connect(alice.identity());
  ASSERT_EQ(claim(alice, 0, 1000), kOk);
  for (uint32_t i = 0; i < 500; ++i) ASSERT_EQ(alice.store(block(i), "first"), kOk);
  ASSERT_EQ(release(alice, 0, 500), kOk);
  for (uint32_t i = 500; i < 1000; ++i) ASSERT_EQ(alice.on(1).store(block(i), "second"), kOk);
}

// Blocks 0 to 3 have a page, an index of pages, an index of chunks and a page that 0.5.1 has kept. The last
// server had also just freed a whole block.
class CountTest : public DataTest {
 protected:
  CountTest() : DataTest({.memory_budget = 3 * kBlockBytes, .count_first = 0}) {
    claim(alice, 0, 8);
    alice.store(block(0), "page");
    alice.store(block(1), std::string(3 * kPageBytes, 'p'));
    for (const uint32_t i : {2, 4}) alice.store(block(i), whole);
    alice.store(block(3), "kept");
    release(alice, 4);
    tend(1s);
    used = backing().used;
    device.reset();
    {
      const Memory memory(options);
      Piece& root = memory.roots()[3];
      root = std::bit_cast<Piece>(raw(root.page()) << 24 | 4);
    }
    open();
    alice = connect(alice.identity());
  }

  const uint64_t empty = file_bytes();
  const std::string whole = std::string(kBlockBytes, 'w');
  uint64_t used = 0;
};

TEST_F(CountTest, ServesBeforeItHasCountedAndEndsWithNothingToSpare) {
  EXPECT_GT(file_bytes(), empty + 2 * kBlockBytes);
  EXPECT_EQ(backing().used, used);
  EXPECT_TRUE(alice.load(block(2), kBlockBytes).text() == whole);
  ASSERT_EQ(alice.store(block(5), std::string(kBlockBytes, '5')), kOk);  // past what was resident
  EXPECT_EQ(alice.store(block(6), whole), kNoMemory);
  tend();
  EXPECT_EQ(backing().used, used + kBlockBytes);  // and an index, less the kept page
  EXPECT_EQ(file_bytes(), empty + backing().resident);
  EXPECT_LE(backing().resident, 2 * kBlockBytes + 2 * kChunkBytes);
  EXPECT_TRUE(alice.load(block(2), kBlockBytes).text() == whole);
}

TEST_F(CountTest, LeavesNoRootThatNamesAKeptPageWhichItHasFreed) {
  EXPECT_EQ(alice.read<uint32_t>(block(3)), 0);
  tend();
  device.reset();
  EXPECT_EQ(Memory(options).roots()[3], Piece());
}

TEST_F(CountTest, SaysSoForAsLongAsItsFileHasMemoryThatItHasNotCounted) {
  int steps = 0;
  for (; device->is_recounting(); ++steps) device->tend_memory(kStart);
  EXPECT_GT(steps, 1);
  EXPECT_EQ(file_bytes(), empty + backing().resident);
}

TEST_F(CountTest, MemoryThatMovesToAnotherBlockDuringTheCountIsNeitherFreedNorFreedTwice) {
  ASSERT_EQ(release(alice, 0, 3), kOk);
  ASSERT_EQ(alice.store(block(3), "again"), kOk);
  ASSERT_EQ(alice.store(block(5), whole), kOk);
  tend();
  ASSERT_EQ(alice.store(block(6), std::string(kBlockBytes - kPageBytes, '6')), kOk);
  EXPECT_EQ(alice.load(block(3), 5).text(), "again");
  EXPECT_TRUE(alice.load(block(5), kBlockBytes).text() == whole);
  ASSERT_EQ(pass(alice, Owner(), 5, 2), kOk);
  ASSERT_EQ(release(alice, 3), kOk);
  tend();
  EXPECT_EQ(backing().used + backing().resident, 0);
  EXPECT_EQ(file_bytes(), empty);
}

// Lanes move pages and indexes among many blocks while the count passes over them.
TEST_F(DataTest, CountBesideBusyLanesLosesNoByteAndNoPage) {
  constexpr uint32_t kEach = 500;
  options.count_first = 0;
  options.lanes = 3;
  open();
  const uint64_t empty = file_bytes();
  std::vector<std::string> expected(2 * kEach);
  std::vector<Word> table(2 * kEach);
  const auto churn = [&](const Client& owner, uint32_t first, unsigned seed) {
    std::minstd_rand random(seed);
    for (uint32_t step = 0; step < kEach; ++step) {
      const uint32_t at = first + random() % kEach;
      const auto pass_to = [&](Owner next) {
        const Word seen = std::exchange(table[at], table[at].passed_to(next));
        EXPECT_EQ(owner.swap(layout.table.at(at), seen.bits(), table[at].bits()), kOk);
      };
      if (!expected[at].empty()) {
        EXPECT_TRUE(owner.load(block(at), expected[at].size()).text() == expected[at]);
      }
      if (!table[at].is_free() && random() % 2 == 0) pass_to(Owner());
      pass_to(owner.holder());
      expected[at].assign(random() % 3 * 3000, static_cast<char>(1 + random() % 255));
      if (!expected[at].empty()) {
        EXPECT_EQ(owner.store(block(at), expected[at]), kOk);
      }
    }
  };
  for (unsigned start = 1; start <= 10; ++start) {
    open();
    const Client first = connect(alice.identity()).on(1);
    const Client second = connect(bob.identity()).on(2);
    const std::jthread one(churn, first, 0, start);
    const std::jthread other(churn, second, kEach, 100 + start);
    std::this_thread::sleep_for(start * 100us);
    tend(1s);
    drain();
  }
  for (uint32_t at = 0; at < 2 * kEach; ++at) {
    if (table[at].is_free()) continue;
    ASSERT_EQ(release(connect((at < kEach ? alice : bob).identity()), at), kOk);
    drain();
  }
  tend();
  EXPECT_EQ(backing().used + backing().resident, 0);
  EXPECT_EQ(file_bytes(), empty);
}

// Stores of any size at any offset, with memory that passes between owners, against a plain copy of the
// bytes.
class RandomDataTest : public DataTest, public testing::WithParamInterface<std::tuple<uint64_t, uint64_t>> {
 protected:
  static constexpr uint32_t kBlocks = 3;

  RandomDataTest()
      : DataTest(
            {.memory_budget = std::get<0>(GetParam()), .chunk_from = std::get<1>(GetParam()), .lanes = 3}) {}

  // Returns how many stores found no memory.
  unsigned exercise(Client owner, uint32_t first, bool alone) {
    std::mt19937_64 random(first);
    const auto spread = [&](unsigned bits) { return random() % (uint64_t{1} << random() % (bits + 1)); };
    std::string expected(kBlocks * kBlockBytes, '\0');
    std::array<Word, kBlocks> words{};
    const auto pass_to = [&](uint32_t index, Owner next) {
      const Word seen = std::exchange(words[index], words[index].passed_to(next));
      EXPECT_EQ(owner.swap(layout.table.at(first + index), seen.bits(), words[index].bits()), kOk);
    };
    const auto is_as_expected = [&](uint64_t offset, uint64_t length) {
      return text_of(owner.load(block(first) + offset, length).payload()) ==
             std::string_view(expected).substr(offset, length);
    };
    for (uint32_t index = 0; index < kBlocks; ++index) pass_to(index, owner.holder());
    unsigned refused = 0;
    for (int step = 0; step < 1000 && !HasFailure(); ++step) {
      const uint64_t edge = random() % (expected.size() / kChunkBytes) * kChunkBytes;
      const uint64_t offset = (edge + spread(19) - spread(13)) % expected.size();
      const uint64_t length = std::min(1 + spread(21), expected.size() - offset);
      if (const unsigned dice = random() % 100; dice < 45) {
        const std::string bytes(length, static_cast<char>(1 + random() % 255));
        const Status status = owner.store(block(first) + offset, bytes);
        if (status == kOk) expected.replace(offset, length, bytes);
        if (status != kOk) ++refused;
      } else if (dice < 85) {
        EXPECT_TRUE(is_as_expected(offset, length)) << step;
      } else if (dice < 98) {
        const uint32_t index = offset / kBlockBytes;
        EXPECT_TRUE(is_as_expected(index * kBlockBytes, kBlockBytes)) << step;
        if (dice % 2 == 0) pass_to(index, Owner());  // or else it is renewed
        pass_to(index, owner.holder());
        std::fill_n(&expected[index * kBlockBytes], kBlockBytes, '\0');
      } else if (alone) {
        tend();
        open();
        owner = connect(owner.identity());
      }
    }
    return refused;
  }
};
INSTANTIATE_TEST_SUITE_P(, RandomDataTest,
                         testing::Combine(testing::Values(0, 1 << 20), testing::Values(100, kChunkBytes)));

TEST_P(RandomDataTest, ReadsWhatWasWrittenAndZerosElsewhere) {
  EXPECT_EQ(exercise(alice, 510, true) > 0, options.memory_budget != 0);
}

TEST_P(RandomDataTest, OwnersOnSeveralLanesSeeNothingOfEachOther) {
  const uint64_t empty = file_bytes();
  {
    const std::jthread background([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) tend(1s);
    });
    const std::jthread other([this] { exercise(bob.on(1), 100, false); });
    exercise(alice.on(2), 200, false);
  }
  ASSERT_EQ(release(bob, 100, kBlocks), kOk);
  ASSERT_EQ(release(alice, 200, kBlocks), kOk);
  tend();
  EXPECT_EQ(backing().used + backing().resident, 0);
  EXPECT_EQ(file_bytes(), empty);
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

TEST_F(BudgetTest, ReleasedMemoryIsUsableAtOnce) {
  ASSERT_EQ(alice.store(block(0), std::string(3 * 4096, 'a')), kOk);
  ASSERT_EQ(release(alice, 0), kOk);
  EXPECT_EQ(alice.store(block(1), std::string(3 * 4096, 'b')), kOk);
}

TEST_F(BudgetTest, RenewedMemoryIsUsableAtOnce) {
  for (uint32_t i = 0; i < 2; ++i) ASSERT_EQ(alice.store(block(i), "a"), kOk);
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  EXPECT_EQ(alice.on(1).store(block(3), std::string(3 * 4096, 'b')), kOk);
  EXPECT_EQ(alice.load(block(0), 1).text(), std::string(1, '\0'));
}

TEST_F(BudgetTest, ARenewedBlockShowsNoOldByteAndHoldsNoMemoryUntilItIsWritten) {
  ASSERT_EQ(alice.store(block(0), "old"), kOk);
  ASSERT_EQ(claim(alice, 0), kOk);
  ASSERT_EQ(alice.store(block(0) + 5 * kPageBytes + 1, "n"), kOk);
  EXPECT_EQ(alice.load(block(0) + 5 * kPageBytes, 3).text(), std::string("\0n\0", 3));
  tend();
  EXPECT_EQ(backing().used, kPageBytes);
  ASSERT_EQ(claim(alice, 0), kOk);
  tend();
  EXPECT_EQ(backing().used, 0);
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
