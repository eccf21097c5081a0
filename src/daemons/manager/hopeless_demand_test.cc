// Only a demand that can be met costs others blocks. With a real manager and workers, on the simulated clock.
#include <gtest/gtest.h>

#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

constexpr BlockCount kBlocks = 1024;

// As a keeper does, block by block.
bool set(ManagedPool& pool, TestHost& host, BlockCount whole) {
  const BlockCount before = host.blocks();
  for (const Instant end = pool.now() + 2s; pool.now() < end && host.blocks() < before + whole;) {
    host.core.room().demand().set_need(before + whole - host.blocks(), whole);
    if (!host.claim({1})) pool.pass(5ms);
  }
  host.core.room().demand().set_need(0, 0);
  pool.pass(3s);
  return host.blocks() == before + whole;
}

// Two caches have filled the pool, so a third host's share is 341. The parameter is how many devices.
class FullPool : public testing::TestWithParam<size_t> {
 protected:
  FullPool() {
    for (TestHost& cache : caches) {
      cache.listen();
      while (cache.blocks() < kBlocks / 2) EXPECT_TRUE(cache.claim({4}));
    }
    pool.pass(5s);
  }
  BlockCount lost() const { return kBlocks - caches[0].blocks() - caches[1].blocks(); }
  void keep_asking(std::initializer_list<BlockCount> sizes, Duration time) {
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(5ms)) {
      for (const BlockCount blocks : sizes) asker.claim({blocks});
    }
  }

  ManagedPool pool{GetParam(), kBlocks / GetParam()};
  std::array<TestHost, 2> caches{{{pool, 0}, {pool, 1}}};
  TestHost asker{pool, 2};
};

TEST_P(FullPool, ClaimsAboveTheShareCostNothing) {
  keep_asking({900, 500, 350}, 5s);
  pool.pass(3s);
  EXPECT_EQ(lost(), 0);
}

TEST_P(FullPool, BetweenSmallOnesTheyCostNoMoreThanThoseDo) {
  for (int round = 0; round < 500; ++round) {
    if (asker.claim({1})) asker.core.drop(std::move(asker.held.back()));
    asker.held.clear();
    keep_asking({500, 400}, 10ms);
  }
  EXPECT_GT(lost(), 0);
  EXPECT_LE(lost(), 40);
}

TEST_P(FullPool, AClaimThatFittedOnceCostsNothingMoreWhenItNoLongerDoes) {
  ASSERT_TRUE(asker.claim({.blocks = 200, .wait = true}, 5s));
  const BlockCount before = lost();
  keep_asking({200, 180}, 5s);
  EXPECT_EQ(asker.blocks(), 200);
  EXPECT_LE(lost(), before + 4);
}

TEST_P(FullPool, NorDoesASmallOneAtTheEdgeOfTheShare) {
  while (asker.blocks() < 330) ASSERT_TRUE(asker.claim({.blocks = 10, .wait = true}, 5s));
  pool.pass(3s);
  const BlockCount before = lost();
  keep_asking({16}, 5s);
  pool.pass(3s);
  EXPECT_EQ(asker.blocks(), 330);
  EXPECT_EQ(lost(), before);
}

TEST_P(FullPool, ButSmallerOnesBesideItGetTheRest) {
  while (asker.blocks() < 330) ASSERT_TRUE(asker.claim({.blocks = 10, .wait = true}, 5s));
  pool.pass(3s);
  keep_asking({16, 1}, 3s);
  EXPECT_GE(asker.blocks(), 340);
}

TEST_P(FullPool, SmallClaimsBesideHopelessOnesGetTheirShareInThreeSeconds) {
  keep_asking({500, 400, 4}, 3s);
  EXPECT_GE(asker.blocks(), 0.9 * kBlocks / 3);
}

TEST_P(FullPool, ALargeClaimThatFitsGetsItsTurnBehindHopelessOnes) {
  keep_asking({500, 400, 100}, 10s);
  EXPECT_GE(asker.blocks(), 300);
}

TEST_P(FullPool, AValueAboveTheShareCostsNothing) {
  EXPECT_FALSE(set(pool, asker, 350));
  EXPECT_EQ(lost(), 0);
}

TEST_P(FullPool, AValueThatFitsCostsItsOwnSize) {
  EXPECT_TRUE(set(pool, asker, 300));
  EXPECT_LE(lost(), 300 + 8);
}

INSTANTIATE_TEST_SUITE_P(Devices, FullPool, testing::Values(1, 2));

// The last free blocks lie on one device, so the parts of the quota must move. The parameter is the value's
// size.
class ValueUnderAQuota : public testing::TestWithParam<BlockCount> {};

TEST_P(ValueUnderAQuota, CostsACacheBlocksOnlyIfItFits) {
  constexpr BlockCount kQuota = 8;
  constexpr BlockCount kFree = 4;
  for (Duration phase = 0ms; phase < 100ms; phase += 20ms) {
    control::Policy policy;
    policy.heads[Head{1}].quota = policy.successor({}, 0, kQuota + 1);
    ManagedPool pool(4, kBlocks / 4, policy);
    TestHost cache(pool, 0);
    TestHost asker(pool, 1);
    while (cache.blocks() < kBlocks) ASSERT_TRUE(cache.claim({4}));
    cache.release_if([](PoolBlock block) { return block < kFree; });
    cache.listen();
    pool.pass(5s + phase);
    EXPECT_EQ(set(pool, asker, GetParam()), GetParam() <= kQuota);
    EXPECT_EQ(cache.blocks() < kBlocks - kFree, GetParam() <= kQuota);
  }
}

INSTANTIATE_TEST_SUITE_P(Blocks, ValueUnderAQuota, testing::Values(8, 12));

// Every other block is free, and the rest are a cache's. The parameter is the asker's quota.
class RunUnderAQuota : public testing::TestWithParam<BlockCount> {};

TEST_P(RunUnderAQuota, HasAPlaceClearedOnlyIfItFits) {
  control::Policy policy;
  policy.heads[Head{1}].quota = policy.successor({}, 0, GetParam() + 1);
  ManagedPool pool(1, kBlocks, policy);
  TestHost cache(pool, 0);
  TestHost asker(pool, 1);
  ASSERT_TRUE(cache.claim({kBlocks}));
  cache.release_if([](PoolBlock block) { return block % 2 == 0; });
  cache.listen();
  pool.pass(5s);
  ASSERT_TRUE(asker.claim({8}));
  ASSERT_FALSE(asker.claim({.blocks = 64, .contiguous = true}));
  pool.pass(3s);
  EXPECT_EQ(cache.blocks() < kBlocks / 2, GetParam() >= 8 + 64);
}

INSTANTIATE_TEST_SUITE_P(Blocks, RunUnderAQuota, testing::Values(8, 71, 72));

}  // namespace
}  // namespace tenure::manager
