#include <gmock/gmock.h>

#include "control/testing.h"
#include "worker/holding.h"

namespace tenure::worker {
namespace {

// A worker that holds a whole device.
class FullDevice : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 4 * kSegmentBlocks;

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
  Task<> release(size_t blocks) { return give_back(tenant, Entries(held.begin(), held.begin() + blocks)); }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  Tenant tenant{pool, {pool.sites[0].endpoint, 0, kBlocks, Credential{rig.worker(0).identity()}}};
  Entries held;
  Entries found;
};

TEST_F(FullDevice, AWaitingClaimTakesWhatTheWorkerReleasesWithoutASearch) {
  const Task<> releasing = release(5);
  const Instant began = pool.now();
  EXPECT_EQ(pool.run(gather(5, found)), std::nullopt);
  EXPECT_EQ(pool.now() - began, control::TestPool::kRoundTrip);
  EXPECT_EQ(pool.run(claim(found)).size(), 0);
  EXPECT_EQ(rig.header().free, 0);
}

TEST_F(FullDevice, AClaimThatTheReleaseCannotCoverIsRefused) {
  const Task<> releasing = release(3);
  EXPECT_EQ(pool.run(gather(5, found)), Failure::kFull);
}

}  // namespace
}  // namespace tenure::worker
