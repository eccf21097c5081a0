// Devices and managers that start with an old policy or none, and changes that wait for most managers.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using testing::HasSubstr;

TEST_F(Quorum, ARestartedDeviceKeepsItsClaimsAndTakesBeatsButServesOnlyOnceTwoOfThreeHaveAnswered) {
  begin(3);
  const Identity worker = rig.worker(1).identity();
  ASSERT_EQ(rig.claim(rig.connect(worker), 0, 4), Status::kOk);
  managers[1].reset();
  managers[2].reset();
  restart(rig);
  EXPECT_EQ(attach_after(1min), Status::kNotReady);
  EXPECT_EQ(rig.admit(worker, device::kStart + 1h).status, Status::kNotReady);
  // As it does for an agent that is stopped.
  const device::Client stand_in = rig.connect(Credential{worker}.for_purpose(Purpose::kWatch).identity);
  EXPECT_EQ(stand_in.store(rig.layout.heads.at(1) + offsetof(HeadRecord, beat), 7), Status::kOk);
  EXPECT_NE(stand_in.store(Address{0}, "data"), Status::kOk);
  EXPECT_NE(rig.claim(stand_in, 4), Status::kOk);
  start(1);
  start(2);
  EXPECT_EQ(attach_after(500ms), Status::kOk);
  EXPECT_EQ(stand_in.store(Address{0}, "data"), Status::kOk);
}

TEST_F(Quorum, OneOfThreeManagersIsNeverMissed) {
  begin(3);
  managers[0].reset();
  EXPECT_TRUE(ban().complete());
  wipe(0);
  EXPECT_EQ(attach_after(250ms), Status::kBanned);
  EXPECT_TRUE(unban().complete());
  restart(rig);
  EXPECT_EQ(attach_after(250ms), Status::kOk);
}

TEST_F(Quorum, WithoutAMajorityABanActsAndAnUnbanWaits) {
  begin(2);
  managers[1].reset();
  const control::ChangeOutcome outcome = ban();
  EXPECT_TRUE(outcome.recorded && !outcome.complete());
  EXPECT_THAT(outcome.shortfall(), HasSubstr("Only 1 of the managers answered, and the change waits for 2"));
  EXPECT_FALSE(unban().recorded);
  EXPECT_EQ(attach_after(2s), Status::kBanned);
}

TEST_F(Quorum, OfTwoOpposedCommandsOneHoldsAndTheOtherEnds) {
  begin(3);
  for (Duration lead{}; lead < 20ms; lead += 500us) {
    const uint32_t before = disks[0].policy.highest_counter();
    control::Operator one(pool, pool.sites, {});
    control::Operator other(pool, pool.sites, {});
    Task<control::ChangeOutcome> banning = one.ban(kHead);
    pool.pass(lead);
    const control::ChangeOutcome lifted = pool.run(other.unban(kHead));
    const control::ChangeOutcome banned = pool.run(std::move(banning));
    const auto [last, first] =
        disks[0].policy.bans(kHead) ? std::pair(banned, lifted) : std::pair(lifted, banned);
    EXPECT_TRUE(last.complete() && (first.complete() || first.replaced)) << lead / 1us;
    EXPECT_LE(disks[0].policy.highest_counter() - before, 2) << lead / 1us;
  }
}

TEST_F(Quorum, AManagerWithAnOldDiskAndOneThatMissedTheBanAdmitNobody) {
  begin(3);
  const control::Policy old = disks[1].policy;
  managers[2].reset();
  ASSERT_TRUE(ban().complete());
  managers[0].reset();
  managers[1].reset();
  wipe(0);
  start_with(1, old);
  start(2);
  EXPECT_EQ(attach_after(1min), Status::kNotReady);
  EXPECT_THAT(managers[1]->problem(), HasSubstr("waits for the other managers"));
  start(0);
  EXPECT_EQ(attach_after(1s), Status::kBanned);
  EXPECT_EQ(managers[1]->problem(), "");
}

TEST_F(Quorum, AChangeThatReachedOneDiskUndoesNoLaterOne) {
  begin(3);
  ASSERT_TRUE(ban().complete());
  for (const unsigned index : {0, 1})
    disks[index].takes = [](const control::Policy& policy) { return policy.bans(kHead); };
  const control::ChangeOutcome outcome = unban();
  ASSERT_TRUE(outcome.recorded && !outcome.complete());
  const control::Policy lost = disks[2].policy;
  ASSERT_FALSE(lost.bans(kHead));
  for (auto& manager : managers) manager.reset();
  wipe(0);
  disks[2].policy = {};
  begin(3);
  ASSERT_TRUE(ban().complete());
  EXPECT_GT(disks[0].policy.heads[kHead].banned, lost.heads.at(kHead).banned);
  start_with(2, lost);
  EXPECT_EQ(attach_after(3s), Status::kBanned);
}

TEST_F(Quorum, ALoneManagerWithAnOldDiskWaitsForEveryDevice) {
  add_server();
  begin(1);
  const control::Policy old = disks[0].policy;
  ASSERT_TRUE(ban().complete());
  managers[0].reset();
  pool.down[1] = true;
  wipe(0);
  start_with(0, old);
  EXPECT_EQ(attach_after(1min), Status::kNotReady);
  EXPECT_THAT(managers[0]->problem(), HasSubstr("until it has read device 1"));
  pool.down[1] = false;
  EXPECT_EQ(attach_after(5s), Status::kBanned);
}

TEST_F(Quorum, ALoneManagerStopsWaitingForADeviceThatIsRemoved) {
  add_server();
  begin(1);
  pool.down[1] = true;
  start(0);
  EXPECT_TRUE(run(&control::Operator::set_duty, DeviceIndex{1}, control::Duty::kRemoved).saved);
}

TEST_F(Quorum, ManagersAreAddedOnceAllHaveTheNewFile) {
  begin(1);
  ASSERT_TRUE(ban().complete());
  listed = 3;
  start(1);
  start(2);
  pool.pass(3s);
  EXPECT_THAT(managers[1]->problem(), HasSubstr("has 3 [[manager]] and the pool has 1"));
  EXPECT_TRUE(ban().complete());
  start(0);
  pool.pass(1s);
  managers[0].reset();
  wipe(0);
  EXPECT_EQ(attach_after(1s), Status::kBanned);
  EXPECT_TRUE(unban().complete());
}

TEST_F(Quorum, AMinorityThatGoesBackToWhenItWasAllOfThePoolAdmitsNobody) {
  for (const auto& [before, after] : {std::pair(1U, 2U), {1U, 3U}, {2U, 4U}, {2U, 5U}}) {
    managers = {};
    disks = {};
    rig.options.file.managers = before;
    wipe(0);
    begin(before);
    const control::Policy old = disks[0].policy;
    begin(after);
    ASSERT_TRUE(ban().complete());
    managers = {};
    rig.options.file.managers = after;
    wipe(0);
    listed = before;
    for (unsigned index = 0; index < before; ++index) start_with(index, old);
    EXPECT_EQ(attach_after(10s), Status::kNotReady);
    begin(after);
    EXPECT_EQ(attach_after(1s), Status::kBanned);
  }
}

TEST_F(Quorum, ManagersAreTakenAwayOneAtATime) {
  begin(3);
  for (auto& manager : managers) manager.reset();
  listed = 1;
  start(0);
  EXPECT_FALSE(unban().complete());
  EXPECT_THAT(managers[0]->problem(), HasSubstr("one at a time"));
  begin(2);
  managers[1].reset();
  start(2);  // which the file no longer lists
  EXPECT_FALSE(unban().complete());
  begin(1);
}

// One disk at a time goes back, and any process starts again at any moment.
TEST_F(Quorum, NoFaultsUndoACompleteChange) {
  begin(3);
  std::mt19937 chance(1);  // NOLINT(cert-msc51-cpp)
  const auto disturb = [&] {
    pool.pass(static_cast<int>(chance() % (1 << chance() % 18)) * 1us);
    const unsigned index = chance() % 4;
    if (index == 3) return wipe(0);
    if (chance() % 3 == 0) return managers[index].reset();
    start_with(index, index == 0 ? disks[0].past[chance() % disks[0].past.size()] : disks[index].policy);
  };
  unsigned judged = 0;
  for (int turn = 0; turn < 300; ++turn) {
    const bool bans = turn % 2 == 0;
    control::Operator op(pool, pool.sites, {});
    Task<control::ChangeOutcome> change = bans ? op.ban(kHead, 2s) : op.unban(kHead, 2s);
    for (int fault = 0; fault < 3; ++fault) disturb();
    if (!pool.run(std::move(change)).complete()) continue;
    for (int fault = 0; fault < 6; ++fault, disturb()) {
      if (obstacle_in(rig.header()) != Status::kOk) continue;
      ASSERT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))).banned.value(), bans)
          << turn;
      ++judged;
    }
  }
  EXPECT_GT(judged, 100);
}

TEST_F(Quorum, AStatusWaitsForADistantDeviceOnlyWhileThatAnswers) {
  begin(1);
  rig.worker(1);
  pool.lag[0] = 900ms;
  control::Operator op(pool, pool.sites, {});
  EXPECT_TRUE(pool.run(op.status()).unreached.empty());
  Task<control::PoolStatus> reading = op.status();
  pool.pass(2s);
  pool.down[0] = true;
  pool.pass(control::Operator::kTimeout);
  ASSERT_FALSE(reading.running());
  EXPECT_FALSE(reading.result().reached_any());
}

// A known issue.
TEST_F(Quorum, ExpectedToFailASuspensionKeepsItsLengthThoughAllRestartWithAnotherClock) {
  begin(1);
  ASSERT_TRUE(run(&control::Operator::suspend_silence, 15min).complete());
  pool.clock_lead[0] = 1h;
  wipe(0);
  start(0);
  ASSERT_EQ(attach_after(3s), Status::kOk);
  const Duration left = pool.run(control::Operator(pool, pool.sites, {}).status()).suspension();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(left, 14min), "");
}

TEST(Answers, AManagerThatStartedAgainBetweenTwoAskingsDoesNotCount) {
  control::Answers first{{1, 0, 3}, {{{1, 11, 3, 1, 1}, {1, 12, 3, 1, 1}}}};
  control::Answers second = first;
  EXPECT_TRUE(second.are_most(second.saved_since(first)));
  second.given[1].start = 13;
  EXPECT_FALSE(second.are_most(second.saved_since(first)));
}

// The pool's only device gets another server, with new memory.
class Spare : public Quorum {
 protected:
  Spare() {
    begin(1);
    rig.attach(1);
    add_server().options.index = kFirst;
    wipe(1);
    pool.sites.erase(pool.sites.begin());
    start(0);
    pool.pass(2s);
  }
  Status on_spare() {
    pool.pass(1s);
    return obstacle_in(pool.rigs[1].header());
  }
};

TEST_F(Spare, NeverServesAndCostsNoClaim) {
  disks[0].servers.clear();
  EXPECT_EQ(on_spare(), Status::kUnnamed);
  EXPECT_THAT(ban().shortfall(), HasSubstr("tenure device add"));
  EXPECT_TRUE(rig.record(1).tenancy.is_live());
  pool.down[0] = true;
  pool.pass(10min);
  wipe(1);
  EXPECT_EQ(on_spare(), Status::kUnnamed);
}

// The first half of a move by 0.5.1 leaves a name that no server has.
TEST_F(Spare, AnUnfinishedMoveStopsTheOldServerOnceItIsReachedAndStartsNoOther) {
  pool.down[0] = true;
  control::Policy policy = disks[0].policy;
  policy.servers[0] = {policy.reserve_counter(), raw(kOperator), policy.servers[0].value() & ~1U};
  start_with(0, policy);
  EXPECT_EQ(on_spare(), Status::kUnnamed);
  pool.down[0] = false;
  EXPECT_EQ(attach_after(3s), Status::kNotReady);
  EXPECT_FALSE(rig.record(1).tenancy.is_live());
  EXPECT_EQ(on_spare(), Status::kUnnamed);
}

// A known issue. The spare and the manager have what a new pool would have.
TEST_F(Spare, ExpectedToFailStaysOutOfUseThoughTheOnlyManagerHasLostItsDisk) {
  managers[0].reset();
  wipe(1);
  disks[0].servers.clear();
  start_with(0, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(on_spare(), Status::kOk), "");
}

// A known issue. To the managers, the second is the first after a loss of its memory.
TEST_F(Quorum, ExpectedToFailOnlyOneOfTwoServersAtOneAddressGrantsABlock) {
  begin(1);
  const device::Client on_first = rig.worker(1);
  device::Rig& second = add_server();
  second.options.index = kFirst;
  second.options.server = rig.options.server;
  pool.sites.pop_back();
  pool.detour = pool.rigs.size() - 1;
  wipe(1);
  pool.pass(5s);
  ASSERT_EQ(second.claim(second.worker(2), 0), Status::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(rig.claim(on_first, 0), Status::kOk), "");
}

TEST_F(Quorum, ADeviceThatWasRemovedWhileOutOfReachGetsThePolicyOnceItIsBack) {
  add_server();
  begin(1);
  pool.down[0] = true;
  ASSERT_TRUE(run(&control::Operator::set_duty, kFirst, control::Duty::kRemoved).saved);
  pool.sites[0].removed = true;
  managers[0]->extend(pool.sites);
  ASSERT_TRUE(ban().complete());
  ASSERT_EQ(pool.rigs[1].try_attach(raw(kHead)), Status::kBanned);
  start(0);
  pool.pass(1min);
  pool.down[0] = false;
  EXPECT_EQ(attach_after(3s), Status::kBanned);
  EXPECT_EQ(disks[0].servers.size(), 1);
}

// A known issue. To that device, managers that cannot reach it seem dead.
TEST_F(Quorum, ExpectedToFailADeviceThatWasRemovedAndStaysOutOfReachAdmitsNoBannedHost) {
  add_server();
  begin(1);
  pool.down[0] = true;
  ASSERT_TRUE(run(&control::Operator::set_duty, kFirst, control::Duty::kRemoved).saved);
  pool.sites[0].removed = true;
  ASSERT_TRUE(ban().complete());
  ASSERT_EQ(pool.rigs[1].try_attach(raw(kHead)), Status::kBanned);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(attach_after(1min), Status::kOk), "");
}

TEST_F(Quorum, NamingMemoryThatHasYetToTakeItsNewNameCostsNoClaim) {
  begin(1);
  rig.attach(1);
  managers = {};
  rig.options.file.address = rig.options.server = control::server_name(pool.sites[0].endpoint.address);
  restart(rig);
  control::Operator op(pool, pool.sites, {});
  Task<control::ChangeOutcome> naming = op.name_servers(1);
  pool.pass(1s);
  start(0);
  EXPECT_TRUE(pool.run(std::move(naming)).complete());
  EXPECT_EQ(attach_after(1s), Status::kOk);
  EXPECT_TRUE(rig.record(1).tenancy.is_live());
}

TEST_F(Quorum, MemoryThatGetsANewAddressServesThereAndSoDoesTheNext) {
  begin(1);
  rig.attach(1);
  rig.options.file.address = rig.options.server = control::server_name(pool.sites[0].endpoint.address);
  restart(rig);
  EXPECT_EQ(attach_after(1s), Status::kOk);
  EXPECT_TRUE(rig.record(1).tenancy.is_live());
  wipe(0);
  EXPECT_EQ(attach_after(1s), Status::kOk);
}

}  // namespace
}  // namespace tenure::manager
