// A manager and workers together, on the simulated clock.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "control/pool/operator.h"
#include "core/protocol/stored_figures.h"
#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

constexpr BlockCount kBlocks = 400;

struct NoDisk : ManagerEnvironment {
  Task<bool> save(const control::Policy& /*policy*/) override { co_return true; }
};

// A host whose one worker evicts its oldest blocks.
struct Evictor {
  Evictor(control::TestPool& its_pool, uint16_t head)
      : pool(its_pool), beating(worker::keep_beating(pool, head)) {
    Grant grant;
    grant.head = Head{head};
    const Credential credential{pool.rigs[0].worker(head).identity()};
    grant.devices.push_back({pool.sites[0].endpoint, BlockCount{}, kBlocks, credential});
    core.update(grant);
  }
  void insert() {
    for (BlockCount lack = core.lack(1, false).value_or(0); lack > 0 && !held.empty(); --lack) {
      core.stock().drop({held.front().detach(), false, true});
      held.pop_front();
    }
    core.attend();
    core.claim({1}, 1s, [this](Result<worker::Handle> claim) {
      if (claim.ok()) held.push_back(claim.value());
    });
    pool.pass(2ms);
  }

  control::TestPool& pool;
  Task<> beating;
  worker::WorkerCore core{pool};
  std::deque<worker::Handle> held;
};

TEST(FairShares, ACacheThatOncePausedInDebtIsAskedAgainBesideASmallNewcomer) {
  control::TestPool pool;
  pool.add(kBlocks);
  NoDisk disk;
  const Manager manager(pool, {.devices = pool.sites}, disk, {});
  Evictor first(pool, 0);
  Evictor late(pool, 1);
  for (int round = 0; round < 500; ++round) first.insert();
  for (int round = 0; round < 500; ++round) late.insert();
  ASSERT_EQ(first.held.size(), kBlocks);
  for (const Instant end = pool.now() + 3s; pool.now() < end;) {
    first.insert();
    late.insert();
  }
  EXPECT_GE(late.held.size(), kBlocks / 2 * 9 / 10);
}

TEST(FairShares, AListenerThatWasBusyOnceIsAskedAgain) {
  ManagedPool pool(1, 4096);
  TestHost holder(pool, 0);
  TestHost newcomer(pool, 1);
  ASSERT_TRUE(holder.claim({4000}));
  holder.listen();
  holder.answers = false;
  ASSERT_FALSE(newcomer.claim({.blocks = 600, .wait = true}, 2s));
  holder.answers = true;
  EXPECT_TRUE(newcomer.claim({.blocks = 600, .wait = true}, 3s));
}

TEST(FairShares, ACacheIsAskedForItsDeviceThoughItsHostIsFirmOnTheOther) {
  ManagedPool pool(2, 2048);
  TestHost plain(pool, 0);
  TestHost cache(pool, plain);
  TestHost newcomer(pool, 1);
  ASSERT_TRUE(plain.claim({2048}) && cache.claim({2048}));
  cache.listen();
  EXPECT_TRUE(newcomer.claim({.blocks = 1100, .wait = true}, 3s));
}

TEST(FairShares, ASmallClaimGetsBlocksThatAreTooFewForAnyUsualOne) {
  ManagedPool pool(32, 256);
  TestHost quiet(pool, 0);
  TestHost cache(pool, 1);
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(quiet.claim({140}));
  cache.listen();
  for (const BlockCount blocks : {10, 100, 10}) {
    compete(pool, {&cache}, 120, 4s);
    EXPECT_TRUE(quiet.claim({blocks})) << blocks;
  }
}

TEST(FairShares, ANewcomerThatReleasesALargeClaimWhenRefusedGetsItsDueBesideSmallClaims) {
  constexpr BlockCount kPool = 4096;
  for (const BlockCount devices : {2, 4, 16}) {
    for (const BlockCount claim : {20, 60}) {
      ManagedPool pool(devices, kPool / devices);
      TestHost holder(pool, 0);
      TestHost newcomer(pool, 1);
      holder.listen();
      while (holder.claim({2})) continue;
      std::ranges::shuffle(holder.held, std::mt19937(claim));
      compete(pool, {&newcomer}, claim, 10s);
      EXPECT_GE(newcomer.blocks() + claim * (devices + 1), kPool / 2 * 9 / 10) << devices << " " << claim;
      EXPECT_GE(holder.blocks(), kPool / 2 * 9 / 10) << devices << " " << claim;
    }
  }
}

bool gets_its_quota(Head head, size_t slow, Duration lag) {
  ManagedPool pool(2, 128);
  TestHost limited(pool, raw(head));
  const TestHost other(pool, 1 - raw(head));
  control::Operator op(pool, pool.sites, {});
  EXPECT_TRUE(pool.run(op.set_quota(head, 100)).complete());
  pool.lag[slow] = lag;
  pool.pass(5s);
  return limited.claim({.blocks = 80, .wait = true}, 30s);
}

TEST(FairShares, AQuotaMovesBesideASlowDevice) {
  for (const Duration lag : {250ms, 400ms, 500ms, 700ms, 900ms}) {
    for (const Head head : {Head{0}, Head{1}}) {
      for (const size_t slow : {0, 1})
        EXPECT_TRUE(gets_its_quota(head, slow, lag)) << raw(head) << " " << slow << " " << lag / 1ms;
    }
  }
}

TEST(FairShares, AShortRunIsGrantedBeforeAllOfItsPlaceIsFree) {
  ManagedPool pool(1, 512);
  TestHost holder(pool, 0);
  TestHost waiter(pool, 1);
  ASSERT_TRUE(holder.claim({512}));
  holder.release_if([](PoolBlock block) { return block % 64 == 0; });
  holder.is_in_use = [](PoolBlock block) { return block % 32 == 16; };
  holder.listen();
  EXPECT_TRUE(waiter.claim({.blocks = 2, .contiguous = true, .wait = true}, 3s));
}

TEST(AManagerThatMissesADevice, LeavesTheFiguresToOneThatDoesNot) {
  ManagedPool pool(2, kBlocks);
  TestHost host(pool, 0);
  while (host.claim({8})) continue;
  pool.down[1] = true;
  pool.pass(2s);
  const device::Rig& rig = pool.rigs[0];
  const Range range = figures_range(rig.layout, Head{0}, 2);
  const auto are_its_own = [&] {
    return decode_figures(rig.manager.load(range.address, range.length).payload())
        .has(Figures::kMissesADevice);
  };
  ASSERT_TRUE(are_its_own());
  for (int round = 0; round < 10; ++round) {
    const Figures others{.polled = device::kStart + pool.now().time_since_epoch(), .counted = 0b11};
    rig.manager.send_store(range.address, encode_figures(others, 2));
    pool.pass(kLookInterval);
    EXPECT_FALSE(are_its_own()) << round;
  }
  pool.pass(kFiguresLast);
  EXPECT_TRUE(are_its_own());
}

}  // namespace
}  // namespace tenure::manager
