// A batch may take short cuts, but must do just what its CASes would do one at a time.
#include <gtest/gtest.h>

#include <random>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using Outcome = std::tuple<uint32_t, Status, uint64_t>;

class Side : public Rig {
 public:
  explicit Side(BlockCount quota) {
    claim(bob, 500, 20);
    manager.swap(layout.policy.at(0) + offsetof(PolicyRecord, allotment), 0,
                 Allotment().changed_to(quota).bits());
  }
  Bytes free_blocks() const {
    const Region<FreeBlock>& list = layout.free_blocks[raw(View::kAll)];
    const Reply reply = alice.load(list.start, layout.blocks * sizeof(FreeBlock));
    return {reply.payload().begin(), reply.payload().end()};
  }

  Client alice = worker(0);
  Client bob = worker(1);
};

class BatchTest : public testing::TestWithParam<BlockCount> {};
INSTANTIATE_TEST_SUITE_P(Quota, BatchTest, testing::Values(Allotment::kNoLimit, 30));

TEST_P(BatchTest, DoesWhatItsCasesDoAlone) {
  Side together(GetParam());
  Side alone(GetParam());
  std::minstd_rand random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Cas> batch;
    std::vector<Outcome> expected;
    Owner from;
    Owner to;
    for (uint32_t index = 0, at = 0; index < 60; ++index) {
      if (index % 20 == 0) {
        from = random() % 2 == 0 ? Owner() : alone.alice.holder();
        to = from == Owner() || random() % 2 == 0 ? alone.alice.holder() : Owner();
      }
      at = random() % 4 == 0 ? at + 1 : 470 + random() % 80;
      const Word seen(from, alone.word(at).generation());
      const Word desired = random() % 20 == 0 ? Word(to, seen.generation()) : seen.passed_to(to);
      batch.push_back({alone.layout.table.at(at), seen.bits(), desired.bits()});
      for (const Miss& miss : alone.alice.batch({batch.back()}).misses()) {
        expected.emplace_back(index, miss.status, miss.seen);
      }
    }
    std::vector<Outcome> found;
    for (const Miss& miss : together.alice.batch(batch).misses())
      found.emplace_back(miss.index, miss.status, miss.seen);
    ASSERT_EQ(found, expected);
    ASSERT_EQ(together.words(470, 150), alone.words(470, 150));
    ASSERT_EQ(together.free_blocks(), alone.free_blocks());
    alone.drain();
    ASSERT_EQ(together.disagreement(), "");
  }
}

}  // namespace
}  // namespace tenure::device
