// Changes of policy beside a device that is slow or away.
#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

class LaggingDevice : public Quorum {
 protected:
  LaggingDevice() {
    add_server();
    begin(3);
  }
  control::Operator op() { return {pool, pool.sites, {}}; }
};

TEST_F(LaggingDevice, IsHeardWhateverItsLag) {
  for (pool.lag[1] = 100ms; pool.lag[1] < 600ms; pool.lag[1] += 10ms)
    EXPECT_TRUE(pool.run(op().fence(kHead)).complete()) << pool.lag[1] / 1ms;
}

TEST_F(LaggingDevice, IsWaitedForThoughItsFirstRoundOutlastsTheTimeout) {
  for (const Duration lag : {700ms, 800ms, 900ms}) {
    pool.lag[1] = 0s;
    ASSERT_TRUE(pool.run(op().unban(kHead)).complete());
    pool.rigs[1].attach(raw(kHead));
    pool.lag[1] = lag;
    EXPECT_EQ(pool.run(op().ban(kHead)).shortfall(), "") << lag / 1ms;
    EXPECT_EQ(pool.run(op().fence(kHead)).shortfall(), "") << lag / 1ms;
  }
}

TEST_F(LaggingDevice, GetsAQuotaWithNoManagerBlamed) {
  for (pool.lag[1] = 200ms; pool.lag[1] <= 800ms; pool.lag[1] += 100ms)
    EXPECT_EQ(pool.run(op().set_quota(kHead, pool.lag[1] / 1ms)).shortfall(), "") << pool.lag[1] / 1ms;
}

TEST_F(LaggingDevice, KeepsNoUnbanFromTheOthersAndGetsNoManagerBlamed) {
  for (const Duration lag : {800ms, 900ms, 1200ms, 1800ms, 3000ms}) {
    pool.lag[1] = 0s;
    pool.pass(20s);
    ASSERT_TRUE(ban().complete());
    pool.lag[1] = lag;
    pool.pass(5s);
    control::Operator other = op();
    Task<control::ChangeOutcome> lifting = other.unban(kHead);
    EXPECT_EQ(attach_after(3s), Status::kOk) << lag / 1ms;
    const control::ChangeOutcome outcome = pool.run(std::move(lifting));
    EXPECT_TRUE(outcome.saved && outcome.managers_needed == 0) << lag / 1ms << outcome.shortfall();
    EXPECT_TRUE(lag > 1s || outcome.complete()) << lag / 1ms << outcome.shortfall();
  }
}

TEST_F(LaggingDevice, KeepsNoOtherWaitingAfterItsRestart) {
  for (const Duration lag : {1400ms, 5000ms, 60000ms}) {
    pool.lag[1] = lag;
    pool.pass(5s);
    pool.down[0] = true;
    pool.pass(3s);
    pool.down[0] = false;
    wipe(0);
    EXPECT_EQ(attach_after(2s), Status::kOk) << lag / 1ms;
  }
}

TEST_F(LaggingDevice, ThatWaitsIsNamedByAQuotaInTime) {
  pool.rigs[1].options.file.managers = 7;
  restart(pool.rigs[1]);
  const Instant began = pool.now();
  EXPECT_EQ(pool.run(op().set_quota(kHead, 8, 2s)).unreached.size(), 1);
  EXPECT_LT(pool.now() - began, 3s);
}

TEST_F(LaggingDevice, ThatHasStalledDelaysAnUnbanOnlyBriefly) {
  pool.down[1] = true;
  ban();
  control::Operator other = op();
  const Task<control::ChangeOutcome> lifting = other.unban(kHead);
  EXPECT_EQ(attach_after(450ms), Status::kOk);
}

TEST_F(LaggingDevice, ThatWasPausedGetsTheFenceThatItMissedAtOnce) {
  pool.lag[1] = 5ms;
  for (Duration pause = 3s; pause < 5s; pause += 170ms) {
    pool.rigs[1].attach(raw(kHead));
    pool.paused_until[1] = pool.now() + pause;
    ASSERT_TRUE(pool.run(op().fence(kHead, FenceCause::kOperator, 2s)).recorded);
    pool.pass(pool.paused_until[1] + 300ms - pool.now());
    EXPECT_FALSE(pool.rigs[1].record(raw(kHead)).tenancy.is_live()) << pause / 1ms;
    pool.pass(3s);
  }
}

TEST_F(LaggingDevice, LetsNoHigherQuotaTakeRoomAway) {
  ASSERT_TRUE(pool.run(op().set_duty(DeviceIndex{1}, control::Duty::kDraining)).complete());
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 40)).complete());
  pool.down[1] = true;
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 50)).recorded);
  EXPECT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))).allotment.limit(), 40);
}

TEST_F(LaggingDevice, ThatIsBeingAddedTakesNoRoomAway) {
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 60)).complete());
  add_server();
  managers[0]->extend(pool.sites);
  pool.pass(3s);
  EXPECT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))).allotment.limit(), 30);
}

TEST_F(LaggingDevice, ThatWasRemovedFencesNobodyForSilence) {
  ASSERT_TRUE(pool.run(op().set_silence(3s)).complete());
  pool.rigs[1].attach(1);
  ASSERT_TRUE(pool.run(op().set_duty(DeviceIndex{1}, control::Duty::kRemoved)).complete());
  pool.pass(10s);
  EXPECT_TRUE(pool.rigs[1].record(1).tenancy.is_live());
}

TEST_F(LaggingDevice, ThatWasRemovedWhileAwayKeepsNoPartOfAQuota) {
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 60)).complete());
  pool.down[1] = true;
  ASSERT_TRUE(pool.run(op().set_duty(DeviceIndex{1}, control::Duty::kRemoved)).saved);
  pool.pass(3s);
  EXPECT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))).allotment.limit(), 60);
}

TEST_F(LaggingDevice, GetsASuspensionsEndByItsOwnClock) {
  pool.down[1] = true;
  ASSERT_TRUE(pool.run(op().suspend_silence(15min)).saved);
  const auto expect_lead = [this](Duration lead) {
    pool.clock_lead[1] = lead;
    pool.pass(3s);
    const control::Policy policy = pool.run(op().status()).devices[1].policy;
    EXPECT_LE(std::chrono::abs(policy.suspension_end(1) - policy.suspension_end(0) - lead), 1s);
  };
  pool.down[1] = false;
  expect_lead(2h);
  wipe(1);
  expect_lead(1h);
}

TEST_F(Quorum, ASuspensionKeepsItsLengthThoughTheOnlyDeviceRebootsWithAnotherClock) {
  begin(3);
  ASSERT_TRUE(pool.run(control::Operator(pool, pool.sites, {}).suspend_silence(15min)).complete());
  const Instant ends = pool.now() + 15min;
  for (const Duration lead : {2h, 1h}) {
    pool.pass(3s);
    pool.clock_lead[0] = lead;
    wipe(0);
    pool.pass(3s);
    const Duration left = pool.run(control::Operator(pool, pool.sites, {}).status()).suspension();
    EXPECT_LE(std::chrono::abs(pool.now() + left - ends), 3s);
  }
}

}  // namespace
}  // namespace tenure::manager
