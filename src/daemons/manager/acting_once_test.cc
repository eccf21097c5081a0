// A command or a fence that has acted never acts again.
#include <gmock/gmock.h>

#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using testing::HasSubstr;

class ActingOnce : public Quorum {
 protected:
  // A command's view, in which device 1 is at an address that drops everything.
  std::vector<control::Site> cut_off_from_a_second_device() {
    add_server();
    add_server();
    pool.down[2] = true;
    std::vector<control::Site> sites{pool.sites[0], pool.sites[2]};
    pool.sites.pop_back();
    return sites;
  }
  PolicyRecord record() const { return rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))); }
  static bool is_live_on(const device::Rig& device) { return device.record(raw(kHead)).tenancy.is_live(); }
};

TEST_F(ActingOnce, AWaitingUnbanLiftsNoLaterBan) {
  control::Operator cut_off(pool, cut_off_from_a_second_device(), {});
  begin(3);
  ASSERT_TRUE(ban().complete());
  Task<control::ChangeOutcome> waiting = cut_off.unban(kHead, 20s);
  ASSERT_EQ(attach_after(5s), Status::kOk);
  ASSERT_TRUE(ban().complete());
  EXPECT_THAT(pool.run(std::move(waiting)).shortfall(), HasSubstr("has replaced it"));
  EXPECT_EQ(attach_after(2s), Status::kBanned);
}

TEST_F(ActingOnce, AWaitingQuotaRaisesNoLaterOne) {
  control::Operator cut_off(pool, cut_off_from_a_second_device(), {});
  begin(3);
  Task<control::ChangeOutcome> waiting = cut_off.set_quota(kHead, 100, 20s);
  pool.pass(5s);
  ASSERT_TRUE(run(&control::Operator::set_quota, kHead, 4).complete());
  pool.run(std::move(waiting));
  EXPECT_EQ(control::HeadPolicy{.quota = record().quota}.limit(), 4);
}

// It has acted at once, and is held up before it has a counter.
TEST_F(ActingOnce, ABanThatIsHeldUpAtAnyStepUndoesNoLaterUnban) {
  add_server();
  begin(3);
  for (int trips = 0; trips < 60; ++trips) {
    control::Operator slow(pool, pool.sites, {});
    Task<control::ChangeOutcome> banning = slow.ban(kHead);
    while (record().banned.value() == 0) pool.pass(control::TestPool::kRoundTrip);
    pool.pass(trips * control::TestPool::kRoundTrip);
    pool.lag.fill(100ms);
    pool.pass(control::TestPool::kRoundTrip);
    pool.lag = {};
    const bool is_lifted = unban().complete();
    pool.run(std::move(banning));
    EXPECT_FALSE(is_lifted && record().banned.value() != 0) << trips;
    ASSERT_TRUE(unban().complete());
  }
}

TEST_F(ActingOnce, ABanThatHasYetToSeeItselfActUndoesNoLaterUnban) {
  begin(3);
  pool.loses_reply = [this] {
    if (record().banned.value() != 0) pool.lag.fill(800ms);
    return false;
  };
  control::Operator slow(pool, pool.sites, {});
  Task<control::ChangeOutcome> banning = slow.ban(kHead);
  while (pool.lag[0] == 0s) pool.pass(control::TestPool::kRoundTrip);
  pool.pass(control::TestPool::kRoundTrip);
  pool.loses_reply = [] { return false; };
  pool.lag = {};
  ASSERT_TRUE(unban().complete());
  EXPECT_TRUE(pool.run(std::move(banning)).replaced);
}

TEST_F(ActingOnce, AFenceThatAnotherBringsToASlowDeviceIsNotRepeatedThere) {
  device::Rig& second = add_server();
  begin(3);
  managers = {};
  second.attach(raw(kHead));
  control::Replicas nearby(pool, {}, kOperator);
  nearby.extend(pool.sites);
  pool.lag[1] = 700ms;
  control::Operator op(pool, pool.sites, {});
  Task<control::ChangeOutcome> fencing = op.fence(kHead);
  pool.pass(250ms);
  pool.lag[1] = 0s;
  control::Policy policy;
  pool.run(nearby.settle(policy));
  ASSERT_FALSE(is_live_on(second));
  second.attach(raw(kHead));
  pool.lag[1] = 700ms;
  ASSERT_TRUE(pool.run(std::move(fencing)).complete());
  EXPECT_TRUE(is_live_on(second));
}

// The end of a drain writes back the quota that it has read.
TEST_F(ActingOnce, TheEndOfADrainUndoesNoCompleteQuota) {
  begin(3);
  const Address quota = rig.layout.policy.at(raw(kHead)) + offsetof(PolicyRecord, quota);
  bool is_first = true;
  for (uint64_t requests = 1; is_first; ++requests) {
    ASSERT_TRUE(run(&control::Operator::set_quota, kHead, 100).complete() && unban().complete());
    const Setting before = record().quota;
    // As a command would write it that had reserved its counter by now.
    const Setting lower(disks[0].policy.highest_counter(), raw(kOperator), 4 + 1);
    control::Operator slow(pool, pool.sites, {});
    Task<control::ChangeOutcome> ending = slow.set_drained(kHead, false);
    while (slow.port(kFirst).reader.requests_sent() < requests) pool.pass(control::TestPool::kRoundTrip);
    pool.lag.fill(100ms);
    pool.pass(control::TestPool::kRoundTrip);
    pool.lag = {};
    is_first = record().quota == before;
    if (is_first) rig.manager.swap(quota, before.bits(), lower.bits());
    pool.run(std::move(ending));
    EXPECT_EQ(control::HeadPolicy{.quota = record().quota}.limit(), is_first ? 4 : 100) << requests;
  }
}

TEST_F(ActingOnce, CommandsThatWantTheSameAllComplete) {
  begin(3);
  for (Duration lead{}; lead < 20ms; lead += 500us) {
    control::Operator other(pool, pool.sites, {});
    Task<control::ChangeOutcome> banning = other.ban(kHead);
    pool.pass(lead);
    EXPECT_TRUE(ban().complete() && pool.run(std::move(banning)).complete() && unban().complete());
  }
}

TEST_F(ActingOnce, AFenceIsNotRepeatedWhenADeviceReturnsWithNewMemory) {
  device::Rig& second = add_server();
  begin(3);
  for (Duration phase{}; phase < 200ms; phase += 20ms) {
    pool.down[1] = true;
    control::Operator op(pool, pool.sites, {});
    Task<control::ChangeOutcome> fencing = op.fence(kHead, FenceCause::kOperator, 20s);
    pool.pass(2s + phase);
    rig.attach(raw(kHead));
    pool.wipe(1);
    pool.down[1] = false;
    for (; obstacle_in(second.header()) != Status::kOk; second.drain())
      pool.pass(control::TestPool::kRoundTrip / 2);
    second.attach(raw(kHead));
    ASSERT_TRUE(pool.run(std::move(fencing)).complete());
    EXPECT_TRUE(is_live_on(rig) && is_live_on(second)) << phase / 1ms;
  }
}

TEST_F(ActingOnce, AFenceThatOneDeviceTakesForAnEarlierOneIsRepeatedOnlyThere) {
  device::Rig& second = add_server();
  begin(3);
  managers = {};
  pool.down = {true, false};
  ASSERT_TRUE(run(&control::Operator::fence, kHead, FenceCause::kOperator).recorded);
  second.attach(raw(kHead));
  pool.down = {false, true};
  control::Operator op(pool, pool.sites, {});
  Task<control::ChangeOutcome> fencing = op.fence(kHead, FenceCause::kOperator, 20s);
  pool.pass(2s);
  rig.attach(raw(kHead));
  pool.down[1] = false;
  ASSERT_TRUE(pool.run(std::move(fencing)).complete());
  EXPECT_TRUE(is_live_on(rig));
  EXPECT_FALSE(is_live_on(second));
}

TEST_F(ActingOnce, APoolsFirstFenceIsNotRepeatedByAReturningManager) {
  listed = 3;
  for (const unsigned index : {0, 1, 2}) start(index);
  pool.pass(2s);
  const control::Policy before = disks[0].policy;
  ASSERT_TRUE(run(&control::Operator::fence, kHead, FenceCause::kOperator).complete());
  pool.pass(2s);
  const control::Policy after = disks[2].policy;
  managers = {};
  wipe(0);
  for (const unsigned index : {0, 1, 2}) start_with(index, before);
  ASSERT_EQ(attach_after(2s), Status::kOk);
  start_with(2, after);
  pool.pass(3s);
  EXPECT_TRUE(is_live_on(rig));
}

}  // namespace
}  // namespace tenure::manager
