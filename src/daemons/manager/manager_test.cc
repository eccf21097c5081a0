// Managers and commands together, on real devices.
#include "daemons/manager/manager.h"

#include <gtest/gtest.h>

#include "control/pool/allotments.h"
#include "control/pool/operator.h"
#include "control/pool/testing.h"
#include "daemons/manager/silence.h"

namespace tenure::manager {
namespace {

constexpr Head kHead{5};

struct FakeDisk : ManagerEnvironment {
  Task<bool> save(const control::Policy& saved) override {
    if (!full) policy = saved;
    co_return !full;
  }
  control::Policy policy;
  bool full = false;
};

struct LossyPool : control::TestPool {
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override {
    const auto usual = lag;
    if (credential.identity.device != DeviceId{} && std::exchange(loses_pinned_dial, false)) lag.fill(1h);
    std::unique_ptr<Link> link = TestPool::dial(endpoint, credential, observer);
    lag = usual;
    return link;
  }
  bool loses_pinned_dial = false;  // the next one
};

class ManagerTest : public testing::Test {
 protected:
  ManagerTest() {
    pool.add(1024);
    pool.add(1024);
  }
  std::unique_ptr<Manager> start(FakeDisk& its) {
    return std::make_unique<Manager>(pool, ManagerOptions{.devices = pool.sites}, its, its.policy);
  }
  template <typename Change>
  control::ChangeOutcome command(Change change) {
    control::Operator op(pool, pool.sites, {});
    return pool.run(change(op));
  }
  control::ChangeOutcome fence() {
    return command([](control::Operator& op) { return op.fence(kHead); });
  }
  control::ChangeOutcome set_quota(BlockCount blocks) {
    return command([=](control::Operator& op) { return op.set_quota(kHead, blocks); });
  }
  PolicyRecord policy_on(size_t device) {
    return pool.rigs[device].manager.read<PolicyRecord>(pool.rigs[device].layout.policy.at(raw(kHead)));
  }
  BlockCount allotment_on(size_t device) { return policy_on(device).allotment.limit(); }
  bool is_live_on(size_t device) { return pool.rigs[device].record(raw(kHead)).tenancy.is_live(); }
  void grow(Manager& manager) {
    pool.add(1024);
    pool.wipe(pool.rigs.size() - 1);  // as a real one starts: admitting nobody
    manager.extend(pool.sites);
  }
  // A worker that holds the device's first blocks. Its agent does not beat, so silence is suspended.
  device::Client hold(size_t device, uint32_t blocks) {
    command([](control::Operator& op) { return op.suspend_silence(1h); });
    device::Client worker = pool.rigs[device].worker(raw(kHead));
    EXPECT_EQ(pool.rigs[device].claim(worker, 0, blocks), Status::kOk);
    return worker;
  }

  LossyPool pool;
  FakeDisk disk;
};

TEST_F(ManagerTest, RoundsThatASlowLinkCutsShortLeaveNoBacklog) {
  FakeDisk its;
  const auto running = start(its);
  hold(0, 1);
  hold(1, 1);
  set_quota(100);
  pool.pass(1s);
  pool.per_byte = 10ms;
  pool.pass(20s);
  pool.per_byte = {};
  const DeviceTime cleared = device::kStart + pool.now().time_since_epoch();
  pool.pass(3s);
  device::Rig& home = pool.rigs[home_of(kHead, 2)];
  EXPECT_GT(home.manager.read<NarrowFigures>(home.layout.figures.at(raw(kHead))).polled, cleared);
}

TEST_F(ManagerTest, FencesASilentHostAndFreesItsBlocksWhileAnotherDeviceIsAway) {
  device::Rig& rig = pool.rigs[1];
  ASSERT_EQ(rig.claim(rig.worker(raw(kHead)), 0, 100), Status::kOk);
  pool.down[0] = true;
  const auto manager = start(disk);
  pool.pass(3s);
  EXPECT_TRUE(is_live_on(1));
  pool.pass(100ms);
  EXPECT_EQ(rig.header().free, 1024);
}

TEST_F(ManagerTest, SweepsWhatItMissedAsSoonAsABrokenLinkIsBack) {
  device::Rig& rig = pool.rigs[0];
  const device::Client worker = rig.worker(raw(kHead));
  ASSERT_EQ(rig.claim(worker, 0, 100), Status::kOk);
  const auto manager = start(disk);
  pool.pass(kPollInterval * 3 / 2);
  pool.reset_links();
  rig.fence(worker);
  pool.pass(kPollInterval / 4);
  EXPECT_EQ(rig.header().free, 1024);
}

class StarvedDevice : public ManagerTest {
 protected:
  // By degrees, so the links that are open learn to wait.
  void slow_down_to(Duration time) {
    while (pool.lag[0] < time) {
      pool.lag[0] = std::min<Duration>(pool.lag[0] + 300ms, time);
      pool.pass(5s);
    }
  }
  void expect_a_lost_handshake_to_cost_a_second() {
    rig.fence(worker);
    pool.loses_pinned_dial = true;
    for (int waited = 0; waited < 1000 && pool.loses_pinned_dial; ++waited) pool.pass(1ms);
    pool.pass(900ms);
    ASSERT_LT(rig.header().free, 1024) << "no handshake was lost";
    pool.pass(300ms);
    EXPECT_EQ(rig.header().free, 1024);
  }

  device::Rig& rig = pool.rigs[0];
  const std::unique_ptr<Manager> manager = start(disk);
  const device::Client worker = hold(0, 100);
};

class StarvedDeviceWithLag : public StarvedDevice, public testing::WithParamInterface<int> {
 protected:
  const Duration lag = GetParam() * 1ms;
};
INSTANTIATE_TEST_SUITE_P(Milliseconds, StarvedDeviceWithLag, testing::Values(800, 1200, 1900));

TEST_P(StarvedDeviceWithLag, IsSweptInFiveRoundTrips) {
  slow_down_to(lag);
  rig.fence(worker);
  pool.pass(5 * lag + 2 * kPollInterval);
  EXPECT_EQ(rig.header().free, 1024);
}

TEST_P(StarvedDeviceWithLag, HasItsSilentHostFenced) {
  command([](control::Operator& op) { return op.suspend_silence(80s); });
  slow_down_to(lag);
  ASSERT_TRUE(is_live_on(0));
  pool.pass(80s + 3s / kPollInterval * (lag + kPollInterval));  // silence is counted in polls
  EXPECT_FALSE(is_live_on(0));
}

TEST_F(StarvedDevice, FencesNobodyWhileNoAgentCouldDialIt) {
  command([](control::Operator& op) { return op.suspend_silence(80s); });
  slow_down_to(2200ms);
  pool.pass(200s);
  EXPECT_TRUE(is_live_on(0));
}

TEST_F(StarvedDevice, ALostHandshakeCostsASecondOnceItHasRecovered) {
  slow_down_to(3s);
  pool.lag[0] = {};
  pool.pass(3s + 2 * kPollInterval);
  expect_a_lost_handshake_to_cost_a_second();
}

TEST_F(StarvedDevice, ALostHandshakeCostsASecondRightAfterOneSlowPoll) {
  pool.lag[0] = 900ms;
  pool.pass(2 * kPollInterval);
  pool.lag[0] = {};
  expect_a_lost_handshake_to_cost_a_second();
}

// A sweep's link does not wait so long, and its round trips follow one another.
TEST_F(StarvedDevice, IsSweptInTenSecondsIfItsAnswersTakeThree) {
  pool.has_lanes = true;
  slow_down_to(3s);
  rig.fence(worker);
  pool.pass(10s);
  EXPECT_EQ(rig.header().free, 1024);
}

TEST_F(StarvedDevice, IsSweptIfItsAnswersSuddenlyTakeOverASecond) {
  pool.lag[0] = 1200ms;
  pool.pass(5s);
  rig.fence(worker);
  pool.pass(10s);
  EXPECT_EQ(rig.header().free, 1024);
}

TEST_F(ManagerTest, AChangeIsNotCompleteUntilADiskHasIt) {
  const auto manager = start(disk);
  disk.full = true;
  const control::ChangeOutcome outcome = command([](control::Operator& op) { return op.ban(kHead); });
  EXPECT_TRUE(outcome.recorded && outcome.unreached.empty() && !outcome.complete());
  EXPECT_FALSE(set_quota(10).complete());
  disk.full = false;
  EXPECT_TRUE(set_quota(10).complete());
  EXPECT_EQ(disk.policy.heads[kHead].limit(), 10);
}

TEST_F(ManagerTest, AnAddedDeviceGetsItsAllotmentOnlyOnceTheOthersHaveGivenItUp) {
  const auto manager = start(disk);
  ASSERT_TRUE(set_quota(90).complete());
  pool.down[0] = true;
  grow(*manager);
  pool.pass(5s);
  EXPECT_EQ(std::tuple(allotment_on(0), allotment_on(1), allotment_on(2)), std::tuple(45, 45, 0));
  pool.down[0] = false;
  pool.pass(5s);
  EXPECT_EQ(std::tuple(allotment_on(0), allotment_on(1), allotment_on(2)), std::tuple(30, 30, 30));

  pool.sites.pop_back();
  EXPECT_THROW(set_quota(1000), std::runtime_error);
  EXPECT_EQ(allotment_on(0), 30);
}

TEST_F(ManagerTest, AnExcessOnOneDeviceComesOffTheOthersUntilItIsReleased) {
  const auto manager = start(disk);
  const device::Client first = hold(0, 90);
  const device::Client second = hold(1, 1);
  ASSERT_TRUE(set_quota(100).complete());
  EXPECT_EQ(pool.rigs[1].claim(second, 1, 10), Status::kQuota);
  EXPECT_EQ(pool.rigs[1].record(raw(kHead)).owned, 10);
  ASSERT_EQ(pool.rigs[0].release(first, 0, 15), Status::kOk);
  pool.pass(2s);
  EXPECT_EQ(allotment_on(1), 25);
  ASSERT_EQ(pool.rigs[0].release(first, 15, 75), Status::kOk);
  pool.pass(2s);
  EXPECT_EQ(std::tuple(allotment_on(0), allotment_on(1)), std::tuple(50, 50));
}

TEST_F(ManagerTest, AHostWithinItsQuotaIsAboveNoAllotment) {
  const auto manager = start(disk);
  hold(0, 90);
  ASSERT_TRUE(set_quota(100).complete());
  EXPECT_EQ(std::tuple(allotment_on(0), allotment_on(1)), std::tuple(90, 10));
}

TEST_F(ManagerTest, AQuotaMovesOnlyAsFarAsAClaimThatFitsNeedsAndToWhereTheHostIsAttached) {
  auto manager = start(disk);
  grow(*manager);
  pool.pass(5s);
  hold(0, 1);
  hold(1, 2);
  ASSERT_TRUE(set_quota(90).complete());
  manager.reset();
  const auto allotments_for = [this](const control::QuotaWants& wants) {
    control::Replicas replicas(pool, {}, Head{1});
    replicas.extend(pool.sites);
    control::Policy policy;
    const std::vector<control::Replica> copies = pool.run(replicas.settle(policy));
    EXPECT_TRUE(pool.run(control::allot(replicas, policy, copies, {kHead}, wants)));
    return std::tuple(allotment_on(0), allotment_on(1), allotment_on(2));
  };
  EXPECT_EQ(allotments_for({{kHead, {88, 1}}}), std::tuple(30, 30, 30));
  EXPECT_EQ(allotments_for({{kHead, {70}}}), std::tuple(71, 19, 0));
  EXPECT_EQ(allotments_for({{kHead, {88, 0}}, {kHead, {70, 1}}}), std::tuple(18, 72, 0));
}

TEST_F(ManagerTest, FiguresAlsoGoToTheHomeOfAHostThatLacksTheLatestDevice) {
  auto manager = start(disk);
  grow(*manager);
  pool.pass(5s);
  hold(0, 1);
  hold(1, 1);
  ASSERT_TRUE(set_quota(90).complete());
  pool.pass(1s);
  const device::Rig& home = pool.rigs[home_of(kHead, 2)];
  EXPECT_EQ(home.manager.read<NarrowFigures>(home.layout.figures.at(raw(kHead))).quota, 90);
}

TEST_F(ManagerTest, AHostOverItsQuotaCannotClaimAgainWhatItReleases) {
  const auto manager = start(disk);
  hold(0, 99);
  const device::Client second = hold(1, 5);
  ASSERT_TRUE(set_quota(100).complete());
  ASSERT_EQ(pool.rigs[1].release(second, 0, 2), Status::kOk);
  EXPECT_EQ(pool.rigs[1].claim(second, 0), Status::kQuota);
}

TEST_F(ManagerTest, NewMemoryGivesNoRoomThatTheHostHasUsedElsewhere) {
  const auto manager = start(disk);
  hold(0, 80);
  ASSERT_TRUE(set_quota(90).complete());
  pool.down[0] = true;
  grow(*manager);
  pool.pass(5s);
  EXPECT_EQ(std::tuple(allotment_on(1), allotment_on(2)), std::tuple(10, 0));
  pool.down[0] = false;
  pool.pass(5s);
  EXPECT_EQ(allotment_on(1) + allotment_on(2), 10);
}

TEST_F(ManagerTest, ARoundForAnOlderQuotaOpensNothingWhereverItWasOvertaken) {
  auto manager = start(disk);
  hold(0, 90);
  for (Duration lead{}; lead < 20 * pool.kRoundTrip; lead += pool.kRoundTrip / 2) {
    ASSERT_TRUE(set_quota(1000).complete());
    control::Replicas late(pool, {}, Head{1});
    late.extend(pool.sites);
    control::Policy old;
    const std::vector<control::Replica> copies = pool.run(late.settle(old));
    control::Operator op(pool, pool.sites, {});
    Task<control::ChangeOutcome> change = op.set_quota(kHead, 100);
    pool.pass(lead);
    pool.run(control::allot(late, old, copies, {kHead}));
    ASSERT_TRUE(pool.run(std::move(change)).complete());
    EXPECT_LE(allotment_on(1), 10);
  }
}

TEST_F(ManagerTest, WithADeviceAwayAQuotaCanBeLoweredOrLiftedButNotRaised) {
  const auto manager = start(disk);
  ASSERT_TRUE(set_quota(100).complete());
  pool.down[1] = true;
  EXPECT_FALSE(set_quota(200).complete());
  EXPECT_EQ(allotment_on(0), 50);
  EXPECT_FALSE(set_quota(20).complete());
  EXPECT_EQ(allotment_on(0), 10);
  command([](control::Operator& op) { return op.set_quota(kHead, std::nullopt); });
  EXPECT_EQ(allotment_on(0), Allotment::kNoLimit);
}

TEST_F(ManagerTest, AChangeAfterAWipeOverridesWhatOnlyAStoppedManagerRemembers) {
  FakeDisk stopped;
  {
    const auto manager = start(stopped);
    pool.pass(1s);
    pool.down[1] = true;
    for (const BlockCount blocks : {700, 800, 900}) ASSERT_FALSE(set_quota(blocks).complete());
  }
  ASSERT_EQ(stopped.policy.heads[kHead].limit(), 900);
  pool.wipe(0);
  pool.down[1] = false;
  const auto manager = start(disk);
  ASSERT_TRUE(set_quota(10).complete());
  const auto returned = start(stopped);
  pool.pass(5s);
  EXPECT_EQ(allotment_on(0) + allotment_on(1), 10);
}

TEST_F(ManagerTest, APendingFenceRunsOnceOnEachDevice) {
  for (device::Rig& rig : pool.rigs) rig.attach(raw(kHead));
  pool.down[1] = true;
  EXPECT_FALSE(fence().complete());
  EXPECT_FALSE(is_live_on(0));
  pool.rigs[0].attach(raw(kHead));
  pool.down[1] = false;
  const auto manager = start(disk);
  pool.pass(500ms);
  EXPECT_FALSE(is_live_on(1));
  pool.rigs[1].attach(raw(kHead));
  pool.pass(2s);
  EXPECT_TRUE(is_live_on(0) && is_live_on(1));
}

TEST_F(ManagerTest, AnEarlierOrderWithTheSameCounterDoesNotPassForThisFence) {
  for (device::Rig& rig : pool.rigs) rig.attach(raw(kHead));
  pool.down[0] = true;
  ASSERT_FALSE(fence().complete());
  pool.rigs[1].attach(raw(kHead));
  pool.down = {false, true};
  const Runtime::Timer heal = pool.after(2s, [this] { pool.down[1] = false; });
  EXPECT_TRUE(fence().complete());
  EXPECT_FALSE(is_live_on(0) || is_live_on(1));
}

TEST_F(ManagerTest, ARevokedKeyIsFencedAndNeverValidAgain) {
  const auto manager = start(disk);
  pool.rigs[0].attach(raw(kHead));
  for (const uint32_t generation : {3, 1}) {
    EXPECT_TRUE(command([=](control::Operator& op) { return op.revoke_keys(kHead, generation); }).complete());
  }
  EXPECT_EQ(pool.rigs[0].record(raw(kHead)).cause, raw(FenceCause::kKeyRevoked));
  EXPECT_EQ(pool.rigs[1].admit({.key_generation = 2, .head = kHead, .role = Role::kAgent}).status,
            Status::kBadKey);
}

}  // namespace
}  // namespace tenure::manager
