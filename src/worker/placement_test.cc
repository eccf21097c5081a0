#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "control/testing.h"
#include "worker/holding.h"

namespace tenure::worker {
namespace {

// A worker that holds a whole device.
class FullDevice : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 32 * kSegmentBlocks;

  void SetUp() override {
    ASSERT_EQ(pool.run(gather(kBlocks, held)), std::nullopt);
    ASSERT_THAT(pool.run(claim(held)), testing::IsEmpty());
    tenant.placement.probe();
    pool.pass(1ms);
  }

  Task<std::optional<Failure>> gather(BlockCount blocks, Entries& out) {
    co_return co_await tenant.placement.gather({blocks, pool.now()}, out);
  }
  Task<std::vector<Miss>> claim(Entries& entries) {
    co_return co_await tenant.port.pass(entries, tenant.port.owner());
  }
  Task<> release(const std::set<uint32_t>& blocks) {
    Entries entries;
    std::ranges::copy_if(held, std::back_inserter(entries),
                         [&](auto& entry) { return blocks.contains(raw(entry.block)); });
    return give_back(tenant, std::move(entries));
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  Tenant tenant{pool, {pool.sites[0].endpoint, 0, kBlocks, Credential{rig.worker(0).identity()}}};
  Entries held;
  Entries found;
};

TEST_F(FullDevice, AWaitingClaimTakesWhatTheWorkerReleasesWithoutASearch) {
  const Task<> releasing = release({0, 1, 2, 3, 4});
  const Instant began = pool.now();
  EXPECT_EQ(pool.run(gather(5, found)), std::nullopt);
  EXPECT_EQ(pool.now() - began, control::TestPool::kRoundTrip);
  EXPECT_EQ(pool.run(claim(found)).size(), 0);
  EXPECT_EQ(rig.header().free, 0);
}

TEST_F(FullDevice, AClaimThatTheReleaseCannotCoverIsRefused) {
  const Task<> releasing = release({0, 1, 2});
  EXPECT_EQ(pool.run(gather(5, found)), Failure::kFull);
}

TEST_F(FullDevice, BlocksThatWereAskedForAreNotPassedOn) {
  pool.run(release({9000, 9001, 9002}));
  tenant.placement.spare(Segment{0}, 1s);
  const Task<> releasing = release({0});
  ASSERT_EQ(pool.run(gather(1, found)), std::nullopt);
  EXPECT_GE(raw(found[0].block), 9000);
}

RC_GTEST_FIXTURE_PROP(FullDevice, AClaimForAllThatIsFreeIsGrantedWhileSomeIsStillBeingReleased, ()) {
  const auto blocks_in = [](uint32_t first, uint32_t end) {
    return rc::gen::container<std::set<uint32_t>>(rc::gen::resize(100, rc::gen::inRange(first, end)));
  };
  const std::set<uint32_t> earlier = *rc::gen::scale(0.05, blocks_in(kBlocks / 2, kBlocks));
  const std::set<uint32_t> now = *rc::gen::nonEmpty(blocks_in(0, kBlocks / 2));
  pool.run(release(earlier));
  const Task<> releasing = release(now);
  Task<std::optional<Failure>> gathering = gather(earlier.size() + now.size(), found);
  pool.pass(100ms);
  RC_ASSERT(!gathering.running() && !gathering.result());
  RC_ASSERT(pool.run(claim(found)).empty());
}

}  // namespace
}  // namespace tenure::worker
