// Runs that wait in a full pool, with a real manager and workers on the simulated clock.
#include <gtest/gtest.h>

#include <random>

#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

constexpr ClaimRequest run_of(BlockCount blocks) {
  return {.blocks = blocks, .contiguous = true, .wait = true};
}

// What it gives back by its own choice is scattered. It hears of requests at once, as from an agent.
class Listener : public TestHost {
 public:
  Listener(control::TestPool& pool, uint16_t head, size_t device = 0)
      : TestHost(pool, head), ringing_(ring(pool, device).in_background()) {}

  void settle() {
    std::shuffle(held.begin(), held.end(), std::mt19937(held.size()));
    listen();
  }

 private:
  Task<> ring(control::TestPool& pool, size_t device) {
    for (;;) {
      core.extents().ring(device);
      co_await sleep(pool, 10ms);
    }
  }

  Task<> ringing_;
};

TEST(WaitingRuns, AllHavePlacesAtOnceAndCostOnlyThose) {
  constexpr BlockCount kBlocks = 32 * kSegmentBlocks;
  constexpr uint16_t kWaiters = 12;
  ManagedPool pool(1, kBlocks);
  Listener cache(pool, 0);
  while (cache.claim({8})) continue;
  cache.settle();
  pool.pass(5s);
  std::deque<TestHost> waiters;
  for (uint16_t head = 1; head <= kWaiters; ++head) {
    TestHost& waiter = waiters.emplace_back(pool, head);
    waiter.core.claim(run_of(kSegmentBlocks), 1s, [&waiter](Result<worker::Handle> claim) {
      if (claim.ok()) waiter.held.push_back(claim.value());
    });
  }
  pool.pass(3s);
  for (const TestHost& waiter : waiters) EXPECT_EQ(waiter.blocks(), kSegmentBlocks);
  EXPECT_GE(cache.blocks(), kBlocks - kWaiters * kSegmentBlocks - kBlocks / 200);
}

TEST(WaitingRuns, LoseNoTimeOnDevicesThatAreTooSmall) {
  struct : ManagerEnvironment {
    Task<bool> save(const control::Policy& /*policy*/) override { co_return true; }
  } no_disk;
  control::TestPool pool;
  while (pool.rigs.size() < 12) pool.add(30);
  pool.add(4 * kSegmentBlocks);
  const Manager manager(pool, {.devices = pool.sites}, no_disk, {});
  Listener cache(pool, 0, 12);
  while (cache.claim({8})) continue;
  cache.settle();
  pool.pass(5s);
  EXPECT_TRUE(TestHost(pool, 1).claim(run_of(kSegmentBlocks), 1s));
}

TEST(WaitingRuns, GetAPlaceAmongTheBlocksOfTheirOwnBusyWorker) {
  ManagedPool pool(1, 1024);
  Listener cache(pool, 0);
  while (cache.claim({1})) continue;
  std::shuffle(cache.held.begin(), cache.held.end(), std::mt19937(cache.held.size()));
  bool granted = false;
  cache.core.claim(run_of(64), 10s,
                   [&granted](const Result<worker::Handle>& claim) { granted = claim.ok(); });
  for (const Instant end = pool.now() + 8s; !granted && pool.now() < end;) {
    cache.core.stock().drop({cache.held.front().detach(), false, true});
    cache.held.erase(cache.held.begin());
    cache.core.attend();
    cache.claim({1});
  }
  EXPECT_TRUE(granted);
}

// Each has half of the pool.
class TwoListeners : public testing::TestWithParam<bool> {
 protected:
  static constexpr BlockCount kShare = 8 * kSegmentBlocks;

  TwoListeners() {
    for (Listener* host : {&other, &waiter}) {
      while (host->blocks() < kShare && host->claim({kSegmentBlocks / 2})) continue;
      host->settle();
    }
    pool.pass(5s);
  }

  ManagedPool pool{1, 2 * kShare};
  Listener other{pool, 0};
  Listener waiter{pool, 1};
};

TEST_P(TwoListeners, OneAtItsShareMakesRoomInThatForItsWaitingClaims) {
  for (int count = 0; count < 12; ++count) {
    ASSERT_TRUE(waiter.claim({.blocks = kSegmentBlocks, .contiguous = GetParam(), .wait = true}, 2s))
        << count;
  }
  EXPECT_GE(other.blocks(), kShare * 9 / 10);
}

TEST_P(TwoListeners, ButNotForOneOfOverHalfOfIt) {
  EXPECT_FALSE(waiter.claim({.blocks = kShare * 3 / 4, .contiguous = GetParam(), .wait = true}, 3s));
  EXPECT_EQ(waiter.blocks(), kShare);
  EXPECT_EQ(other.blocks(), kShare);
}

INSTANTIATE_TEST_SUITE_P(Contiguous, TwoListeners, testing::Bool());

TEST(WaitingClaims, AreNotPaidForIfNoDeviceCouldHoldThem) {
  ManagedPool pool(8, 1024);
  TestHost firm(pool, 0);
  Listener waiter(pool, 1);
  while (firm.claim({616})) continue;
  ASSERT_EQ(firm.blocks(), 8 * 616);
  while (waiter.claim({8})) continue;
  waiter.core.room().set_gives_back();  // so its share binds
  waiter.settle();
  pool.pass(1500ms);
  const BlockCount before = waiter.blocks();
  EXPECT_FALSE(waiter.claim({.blocks = 700, .wait = true}, 3s));
  EXPECT_GE(waiter.blocks(), before - before / 200);  // it leaves the last blocks free
}

// Each run could leave as many blocks free as it found, and so make the next one fit.
TEST(WaitingRuns, OfARichHostLeaveACacheItsShare) {
  constexpr BlockCount kBlocks = 1024;
  ManagedPool pool(1, kBlocks);
  Listener cache(pool, 0);
  TestHost waiter(pool, 1);
  cache.core.room().demand().set_kind(WorkerRecord::kCache, true);
  while (cache.claim({8})) continue;
  cache.settle();
  cache.release_if([](PoolBlock block) { return block % 4 == 0; });
  pool.pass(5s);
  while (waiter.claim(run_of(64), 3s)) continue;
  EXPECT_GE(waiter.blocks(), kBlocks / 2);
  EXPECT_GE(cache.blocks(), kBlocks * 3 / 8);
}

}  // namespace
}  // namespace tenure::manager
