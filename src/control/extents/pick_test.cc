#include "control/extents/pick.h"

#include <gtest/gtest.h>

#include <set>

#include "control/pool/testing.h"

namespace tenure::extents {
namespace {

class Picking : public testing::Test {
 protected:
  static constexpr uint32_t kBlocks = 8 * kSegmentBlocks;

  // The blocks, or none if `failure` is set.
  std::set<Block> picked(BlockCount blocks, bool contiguous) {
    AddOrder order;
    order.blocks = blocks;
    order.contiguous = contiguous;
    offers::Entries entries;
    failure = pool.run(pick(session, order, entries));
    std::set<Block> distinct;
    if (failure) return distinct;
    for (const offers::TableEntry& entry : entries) {
      EXPECT_TRUE(entry.word.is_free());
      EXPECT_EQ(entry.word, rig.word(raw(entry.block)));
      distinct.insert(entry.block);
    }
    EXPECT_EQ(entries.size(), distinct.size());
    return distinct;
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  offers::TableSession session{pool,
                               {pool.sites[0].endpoint, 0, kBlocks, Credential{rig.worker(0).identity()}}};
  std::optional<Failure> failure;
};

TEST_F(Picking, KeepsOffMarkedBlocksUnlessItNeedsThem) {
  std::set<Block> all = picked(2 * kSegmentBlocks, true);
  ASSERT_EQ(all.size(), 2 * kSegmentBlocks);
  EXPECT_EQ(raw(*all.begin()) % kSegmentBlocks, 0);
  EXPECT_EQ(raw(*all.rbegin()) - raw(*all.begin()), all.size() - 1);
  all.merge(picked(kBlocks / 2, false));
  EXPECT_EQ(all.size(), 2 * kSegmentBlocks + kBlocks / 2);
  EXPECT_EQ(picked(kBlocks, false).size(), kBlocks);
  EXPECT_EQ(picked(kBlocks, true).size(), kBlocks);
}

TEST_F(Picking, TellsAFullDeviceFromAFragmentedOne) {
  ASSERT_EQ(rig.claim(rig.worker(1), kBlocks / 2), Status::kOk);
  EXPECT_EQ(picked(kBlocks - 1, false).size(), kBlocks - 1);
  EXPECT_EQ(picked(kBlocks / 2, true).size(), kBlocks / 2);
  picked(kBlocks, false);
  EXPECT_EQ(failure, Failure::kFull);
  picked(kBlocks / 2 + 1, true);
  EXPECT_EQ(failure, Failure::kFragmented);
  EXPECT_EQ(rig.header().wanted, 0) << "another device may grant it";
}

}  // namespace
}  // namespace tenure::extents
