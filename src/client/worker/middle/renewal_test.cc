#include <gtest/gtest.h>

#include <random>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

constexpr Duration kTrip = control::TestPool::kRoundTrip;

// One worker's cache, which grows until the pool is full and then replaces its oldest. No manager runs.
class FullCache : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 32 * kSegmentBlocks;

  void fill(size_t devices) {
    core.update(grant_on_new_devices(pool, devices, kBlocks));
    core.refill().open(kMaxClaimBlocks, false, 1s, [](const Result<>&) {});
    while (evicted < kBlocks / 8) run(100ms);
    waited = refused = 0;
  }

  // As the library does for an `evict` that passes over late claims.
  void evict(BlockCount blocks) {
    for (size_t left = held.size(); blocks > 0 && left > 0; --left) {
      Handle victim = std::move(held.front());
      held.pop_front();
      if (victim->tenancy->session.late()) {
        held.push_back(std::move(victim));
        continue;
      }
      evicted += victim->entries.size();
      blocks -= std::min<BlockCount>(blocks, victim->entries.size());
      core.stock().drop({victim.detach(), false, true});
    }
    core.attend();
  }
  void claim(BlockCount blocks) {
    for (BlockCount lack = 0; (lack = core.lack(blocks, false).value_or(0)) > 0;) evict(lack);
    core.claim({blocks}, 10s, [this](Result<Handle> claim) {
      claim.ok() ? held.push_back(std::move(claim.value())) : void(++refused);
    });
  }
  void run(Duration time) {
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(1us * (dice() % 2000))) {
      const BlockCount blocks = 1 + dice() % 8;
      const Stock::Taken taken = core.stock().take(blocks, pool.uptime());
      if (taken.holding != nullptr) held.push_back(Handle::adopt(taken.holding));
      evict(taken.lack);
      if (taken.holding == nullptr) ++waited, claim(blocks);
    }
  }
  BlockCount blocks_held() const {
    BlockCount blocks = 0;
    for (const Handle& handle : held) blocks += handle->entries.size();
    return blocks;
  }

  control::TestPool pool;
  Task<> beating = keep_beating(pool, 0);
  std::mt19937 dice{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::deque<Handle> held;
  BlockCount evicted = 0;
  unsigned waited = 0;
  unsigned refused = 0;
  WorkerCore core{pool};
};

class FullCacheOn : public FullCache, public testing::WithParamInterface<std::tuple<size_t, Duration>> {};

TEST_P(FullCacheOn, TakesWithNoRoundTripAndKeepsThePoolFull) {
  const auto [devices, round_trip] = GetParam();
  pool.round_trip = round_trip;
  fill(devices);
  const uint64_t requests = core.router().traffic().requests;
  run(5s);
  EXPECT_LE(waited, 5);
  EXPECT_EQ(refused, 0);
  EXPECT_GT(blocks_held(), 0.97 * kBlocks * devices);
  EXPECT_LT(core.router().traffic().requests - requests, 0.2 * 5000);
}

INSTANTIATE_TEST_SUITE_P(Pools, FullCacheOn,
                         testing::Combine(testing::Values(1, 2), testing::Values(kTrip, 3ms)));

TEST_F(FullCache, RidesOutADevicesSilenceAndLosesLittle) {
  fill(2);
  run(2s);
  const BlockCount before = blocks_held();
  pool.down[1] = true;
  run(5s);
  EXPECT_GT(blocks_held(), 0.99 * before);
  pool.down[1] = false;
  run(3s);
  EXPECT_LE(waited, 10);
  EXPECT_EQ(refused, 0);
  EXPECT_GT(blocks_held(), 0.99 * before);
}

TEST_F(FullCache, GetsNoTakeASecondAfterItsLastAnswer) {
  fill(1);
  pool.pass(100ms);
  ASSERT_TRUE(core.take(1));
  const Stock::Taken on_waking = core.stock().take(1, pool.uptime() + 1s);
  EXPECT_EQ(on_waking.holding, nullptr);
}

TEST_F(FullCache, GetsNoTakeOnceItsHostCouldBeFencedForSilence) {
  fill(1);
  beating = {};
  run(2500ms);
  EXPECT_EQ(waited, 0);
  run(500ms);
  EXPECT_FALSE(core.take(1));
  EXPECT_GT(core.refill().size(), 0);
}

// A full device, of which the worker holds `victim` and has just been refused more.
class Renewal : public FullCache {
 protected:
  void SetUp() override {
    core.update(grant_on_new_devices(pool, 1, kBlocks));
    for (const BlockCount blocks : {BlockCount{4}, kBlocks - 4}) {
      claim(blocks);
      pool.pass(10ms);
    }
    before = held.at(0)->entries;
    core.access(held[0], 0, Source(bytes_of(uint64_t{7})), 1s, [](const Result<>&) {});
    core.claim({4}, 1s, [](const Result<Handle>& claim) { EXPECT_FALSE(claim.ok()); });
    pool.pass(10ms);
    evict(4);
  }
  void expect_renewed() {
    ASSERT_EQ(held.size(), 2);
    for (size_t index = 0; index < 4; ++index) {
      const auto [block, word] = held[1]->entries.at(index);
      EXPECT_EQ(block, before[index].block);
      EXPECT_EQ(word, before[index].word.passed_to(word.owner()));
      EXPECT_EQ(word, pool.rigs[0].word(raw(block)));
    }
    uint64_t stamp = 1;
    core.access(held[1], 0, Target(std::as_writable_bytes(std::span(&stamp, 1))), 1s, [](const Result<>&) {});
    pool.pass(10ms);
    EXPECT_EQ(stamp, 0);
  }

  Entries before;
};

TEST_F(Renewal, ServesAClaimThatFollowsADropWithOneCasABlock) {
  const uint64_t cases = core.router().traffic().cases.sent;
  claim(4);
  EXPECT_EQ(held.size(), 1);
  pool.pass(kTrip + 1us);
  EXPECT_EQ(core.router().traffic().cases.sent - cases, 4);
  expect_renewed();
}

class DropInAFullPool : public FullCache, public testing::WithParamInterface<Duration> {};

// The parameter is the time between two drops. The timer for held blocks runs from the first.
TEST_P(DropInAFullPool, IsRenewedForTheNextClaimThoughNoneWasRefusedLately) {
  core.update(grant_on_new_devices(pool, 1, kBlocks));
  for (const BlockCount blocks : {BlockCount{1}, BlockCount{4}, kBlocks - 5}) {
    claim(blocks);
    pool.pass(1s);
  }
  core.drop(std::exchange(held[0], {}));
  pool.pass(GetParam());
  core.drop(std::exchange(held[1], {}));
  pool.pass(2ms);
  const uint64_t cases = core.router().traffic().cases.sent;
  claim(4);
  pool.pass(kTrip + 1us);
  EXPECT_EQ(held.size(), 4);
  EXPECT_EQ(core.router().traffic().cases.sent - cases, 4);
}

INSTANTIATE_TEST_SUITE_P(Moments, DropInAFullPool, testing::Values(0ms, 4ms));

TEST_F(Renewal, IsRefusedToAHostAboveItsQuota) {
  const device::Rig& rig = pool.rigs[0];
  const Address share = rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment);
  ASSERT_EQ(rig.manager.swap(share, 0, Allotment().changed_to(kBlocks - 1).bits()), Status::kOk);
  claim(4);
  pool.pass(100ms);
  EXPECT_EQ(refused, 1);
  EXPECT_EQ(rig.record(0).owned, kBlocks - 4);
}

TEST_F(Renewal, IsSentAgainUnchangedAfterABrokenLink) {
  claim(4);
  pool.pass(kTrip / 2);
  pool.reset_links();
  pool.pass(10ms);
  expect_renewed();
}

TEST_F(Renewal, ThatADrainRefusesFreesTheBlocks) {
  const device::Rig& rig = pool.rigs[0];
  const Address admitting = rig.layout.header.start + offsetof(ControlHeader, admitting);
  ASSERT_EQ(rig.manager.swap(admitting, ControlHeader::kServing, ControlHeader::kDraining), Status::kOk);
  claim(4);
  pool.pass(100ms);
  EXPECT_EQ(refused, 1);
  for (const TableEntry& entry : before) EXPECT_TRUE(pool.rigs[0].word(raw(entry.block)).is_free());
}

TEST_F(Renewal, AsksNoVictimForAClaimThatCouldNeverFit) { EXPECT_FALSE(core.lack(kBlocks + 1, false)); }

TEST_F(FullCache, FindsADeviceLateInTimeThoughThatHasBeenAwayTwice) {
  core.update(grant_on_new_devices(pool, 1, kBlocks));
  const auto claim_for = [this](Duration time, bool down) {
    pool.down[0] = down;
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(10ms)) {
      claim(1);
      if (down) pool.reset_links();
    }
  };
  for (int restart = 0; restart < 3; ++restart) {
    claim_for(400ms, true);
    claim_for(300ms, false);
  }
  ASSERT_FALSE(core.router().tenancy(0)->session.late());
  pool.lag[0] = 1s;
  claim(1);
  pool.pass(60ms);
  EXPECT_TRUE(core.router().tenancy(0)->session.late());
}

class SilentDevice : public FullCache, public testing::WithParamInterface<Duration> {};

// The parameter is when a second claim begins. At 10 ms the device is late, and does not yet seem down.
TEST_P(SilentDevice, IsGroundForARefusalOnlyAfterHalfASecond) {
  core.update(grant_on_new_devices(pool, 2, kBlocks));
  claim(kBlocks);
  pool.pass(100ms);
  pool.down[1 - held.at(0)->tenancy->device] = true;
  for (const Duration time : {GetParam(), 490ms - GetParam()}) {
    core.claim({1}, 10s, [this](const Result<Handle>& claim) { refused += claim.ok() ? 0 : 1; });
    pool.pass(time);
  }
  EXPECT_EQ(refused, 0);
  pool.pass(200ms);
  EXPECT_EQ(refused, 2);
}

INSTANTIATE_TEST_SUITE_P(Moments, SilentDevice, testing::Values(10ms, 55ms, 200ms));

}  // namespace
}  // namespace tenure::worker
