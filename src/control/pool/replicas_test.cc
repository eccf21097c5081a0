#include "control/pool/replicas.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::control {
namespace {

// The parameter is how many round trips the first command makes before its next request is held up.
class OvertakenCommand : public testing::TestWithParam<int> {
 protected:
  struct Command {
    Command(TestPool& pool, Setting duty) : replicas(pool, Key(), kOperator) {
      replicas.extend(pool.sites);
      policy.devices[0].duty = duty;
      settling = replicas.settle(policy);
    }
    Replicas replicas;
    Policy policy;
    Task<std::vector<Replica>> settling;
  };

  void overtake(Duty late, Duty last) {
    Command first(pool, {1, 8, raw(last)});
    pool.pass(1s);
    Command second(pool, {2, 8, raw(late)});
    pool.pass(GetParam() * TestPool::kRoundTrip - 1us);
    pool.lag[0] = 20ms;
    pool.pass(TestPool::kRoundTrip);
    pool.lag[0] = 0s;
    Command third(pool, {3, 8, raw(last)});
    pool.pass(5ms);
    ASSERT_FALSE(third.settling.running());
    for (int step = 0; step < 500; ++step) {
      ASSERT_EQ(rig.header().is_draining(), last == Duty::kDraining);
      pool.pass(TestPool::kRoundTrip);
    }
  }

  TestPool pool;
  device::Rig& rig = pool.add(512);
};

TEST_P(OvertakenCommand, CannotEndALaterDrain) { overtake(Duty::kServing, Duty::kDraining); }
TEST_P(OvertakenCommand, CannotUndoALaterUndrain) { overtake(Duty::kDraining, Duty::kServing); }

INSTANTIATE_TEST_SUITE_P(AtEachStep, OvertakenCommand, testing::Range(1, 8));

class NewMemory : public testing::Test {
 protected:
  static constexpr Head kHead{3};
  static constexpr Head kManager{0};

  struct Party {
    Party(TestPool& pool, Head party, Policy known, unsigned managers = 2)
        : replicas(pool, Key(), party, managers), policy(std::move(known)) {
      replicas.extend(pool.sites);
    }
    Task<std::vector<Replica>> settle() { return replicas.settle(policy); }
    Replicas replicas;
    Policy policy;
  };

  static Policy banning(uint64_t founded, uint32_t counter, bool banned) {
    return {.heads = {{kHead, {.banned = {counter, 8, banned}}}}, .founded = founded};
  }
  // Two managers bring their disks to new memory, the second so much later. Whether the host ends up banned.
  bool bans_after(const Policy& first_disk, const Policy& second_disk, Duration lead) {
    pool.wipe(0);
    pool.run(Party(pool, kOperator, {.pool = {.split = {0, 0, 1}}}).settle());  // knows of no founding
    Party first(pool, kManager, first_disk);
    Party second(pool, kManager + 1, second_disk);
    Task<std::vector<Replica>> settling = first.settle();
    pool.pass(lead);
    pool.run(second.settle());
    pool.run(std::move(settling));
    const Replica copy = pool.run(first.settle()).at(0);
    EXPECT_TRUE(copy.serves());
    return copy.policy().bans(kHead);
  }

  TestPool pool;
  device::Rig& rig = pool.add(512);
};

TEST_F(NewMemory, TheLaterChangeWinsHoweverTwoDisksOverlap) {
  const Policy latest = banning(2, 5, true);
  // The same founding's older change, an earlier founding's, and one from before foundings.
  for (const Policy& old : {banning(2, 4, false), banning(1, 9, false), banning(0, 9, false)}) {
    for (Duration lead{}; lead < 12 * TestPool::kRoundTrip; lead += TestPool::kRoundTrip / 2) {
      SCOPED_TRACE(fmt::format("founded {}, {} us apart", old.founded, lead / 1us));
      EXPECT_TRUE(bans_after(latest, old, lead));
      EXPECT_TRUE(bans_after(old, latest, lead));
    }
  }
}

TEST_F(NewMemory, AFoundingThatLostTheRaceUndoesNothing) {
  pool.run(Party(pool, kOperator, banning(1, 1, false)).settle());
  Party loser(pool, kManager, {.founded = 2});
  pool.lag[0] = 1ms;
  Task<std::vector<Replica>> settling = loser.settle();
  while (loser.policy.heads.empty()) pool.pass(TestPool::kRoundTrip);
  settling = {};  // it has read the device, and gets no further
  pool.run(Party(pool, kOperator, banning(1, 2, true)).settle());
  EXPECT_TRUE(pool.run(loser.settle()).at(0).policy().bans(kHead));
}

TEST_F(NewMemory, IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRemoved) {
  pool.add(512);
  for (const Duty duty : {Duty::kServing, Duty::kDraining, Duty::kRemoved}) {
    Policy policy;
    policy.devices[0].duty = {raw(duty) + 1U, 8, raw(duty)};
    pool.run(Party(pool, kOperator, policy).settle());
    pool.wipe(1);
    EXPECT_EQ(pool.run(Party(pool, kManager + 1, {}).settle()).at(1).serves(), duty == Duty::kServing);
  }
  pool.run(Party(pool, kManager, {}, 1).settle());
  EXPECT_NE(pool.rigs[1].header().admitting, 0);
}

TEST_F(NewMemory, KeepsWhatWasDecidedSinceAgainstADiskThatLeaptApart) {
  Policy latest = banning(1, 301, true);
  latest.pool.counter_floor = {300, 0, 1};
  pool.run(Party(pool, kOperator, latest).settle());
  for (const uint32_t floor : {256, 400}) {
    Policy disk = banning(1, 900, false);
    disk.pool.counter_floor = {floor, 0, 2};
    disk.default_quota = {900, 8, 7};
    const Policy merged = pool.run(Party(pool, kManager, disk).settle()).at(0).policy();
    EXPECT_TRUE(merged.bans(kHead));
    EXPECT_EQ(merged.default_quota, disk.default_quota);
  }
}

// Two pasts that have parted. The lost one leapt three times, and lifted the ban. The other leapt later.
class PartedPasts : public NewMemory {
 protected:
  PartedPasts() {
    for (int leaps = 0; leaps < 3; ++leaps) lost.leap(1, device::kStart - 2h);
    set_ban(lost, false);
    lost.default_quota = lost.successor({}, 8, 7);
    later.leap(2, device::kStart - 1h);
    set_ban(later, true);
  }
  static void set_ban(Policy& policy, bool banned) {
    policy.heads[kHead].banned = policy.successor(policy.heads[kHead].banned, 8, banned);
  }
  Policy settled(Head party, const Policy& known) {
    return pool.run(Party(pool, party, known).settle()).at(0).policy();
  }

  Policy lost = banning(1, 1, true);
  Policy later = lost;
};

TEST_F(PartedPasts, TheLaterOnesChangeHoldsAndTheOtherFillsIn) {
  settled(kOperator, later);
  const Policy merged = settled(kManager, lost);
  EXPECT_TRUE(merged.bans(kHead));
  EXPECT_EQ(merged.default_quota, lost.default_quota);
}

TEST_F(PartedPasts, ItHoldsAfterMoreLeaps) {
  for (int leaps = 0; leaps < 20; ++leaps) later.leap(3, device::kStart);
  settled(kOperator, later);
  EXPECT_TRUE(settled(kManager, lost).bans(kHead));
}

TEST_F(PartedPasts, ItHoldsWhicheverDiskReachesNewMemoryFirst) {
  for (Duration lead{}; lead < 12 * TestPool::kRoundTrip; lead += TestPool::kRoundTrip / 2) {
    EXPECT_TRUE(bans_after(later, lost, lead)) << lead / 1us;
    EXPECT_TRUE(bans_after(lost, later, lead)) << lead / 1us;
  }
}

TEST_F(PartedPasts, AChangeBetweenTheReturnsOfTwoDisksHolds) {
  settled(kOperator, later);
  Policy between = settled(kManager, lost);
  between.default_quota = between.successor(between.default_quota, 8, 9);
  settled(kOperator, between);
  for (int changes = 0; changes < 5; ++changes) lost.default_quota = lost.successor(lost.default_quota, 8, 7);
  EXPECT_EQ(settled(kManager + 1, lost).default_quota.value(), 9);
}

TEST_F(PartedPasts, ADeviceThatWasPutBackUndoesNothing) {
  settled(kOperator, later);
  for (const bool leaps : {false, true}) {
    if (leaps) later.leap(3, DeviceTime());  // by a clock that is behind
    set_ban(later, leaps);
    EXPECT_EQ(settled(kManager, later).bans(kHead), leaps);
  }
}

TEST_F(PartedPasts, ALeapThatWasNeverWrittenUndoesNothing) {
  Policy disk = later;
  disk.leap(3, device::kStart);
  set_ban(later, false);
  settled(kOperator, later);
  EXPECT_FALSE(settled(kManager, disk).bans(kHead));
}

TEST_F(PartedPasts, AnOlderDiskUndoesNothingThatCameWithoutItsLeaps) {
  Policy relayed = later;  // by a manager of 0.3.0
  relayed.leaps = {};
  set_ban(relayed, false);
  EXPECT_FALSE(bans_after(relayed, later, 1s));
}

TEST_F(NewMemory, IsAdmittedByACommandOnlyForADeviceThatIsBeingAdded) {
  pool.add(512);
  pool.wipe(1);
  EXPECT_TRUE(pool.run(Party(pool, kOperator, {}).settle()).at(1).serves());
  pool.wipe(1);
  EXPECT_FALSE(pool.run(Party(pool, kOperator, {}).settle()).at(1).serves());
  EXPECT_TRUE(pool.run(Party(pool, kManager, {}).settle()).at(1).serves());
}

TEST_F(NewMemory, IsNotAdmittedOnTheWordOfADeviceThatItKnowsToBeRemoved) {
  pool.add(512).options.removed_devices = 1 << 0;
  pool.wipe(1);
  EXPECT_FALSE(pool.run(Party(pool, kManager, {}).settle()).at(1).serves());
  EXPECT_TRUE(pool.run(Party(pool, kManager + 1, {}).settle()).at(1).serves());
}

TEST_F(NewMemory, IsNotAdmittedOnTheWordOfADeviceThatItsHostsHaveLeft) {
  pool.add(512);
  rig.attach(1);
  pool.pass(1min);
  pool.wipe(1);
  EXPECT_TRUE(pool.run(Party(pool, kOperator, {}).settle()).at(1).serves());  // as it is added
  pool.wipe(1);
  EXPECT_FALSE(pool.run(Party(pool, kManager, {}).settle()).at(1).serves());
  EXPECT_TRUE(pool.run(Party(pool, kManager + 1, {}).settle()).at(1).serves());
  EXPECT_TRUE(rig.record(1).tenancy.is_live());
}

TEST_F(NewMemory, IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRestored) {
  pool.add(512);
  pool.wipe(1);
  const Address doubt = rig.layout.header.start + offsetof(ControlHeader, in_doubt_until);
  ASSERT_EQ(rig.manager.send_store(doubt, bytes_of(device::kStart + 1s)).status(), Status::kOk);
  Party manager(pool, kManager, {});
  EXPECT_FALSE(pool.run(manager.settle()).at(1).serves());
  pool.pass(1h);
  EXPECT_FALSE(pool.run(manager.settle()).at(1).serves());
  ASSERT_EQ(rig.manager.send_store(doubt, bytes_of(DeviceTime())).status(), Status::kOk);  // as a mark does
  EXPECT_TRUE(pool.run(manager.settle()).at(1).serves());
}

TEST_F(NewMemory, CostsNoCountersWhileItWaitsForAManager) {
  pool.add(512);
  pool.wipe(0);
  pool.wipe(1);
  Party sees_both(pool, kManager, banning(1, 1, true), 3);
  Party sees_one(pool, kManager + 1, banning(1, 1, true), 3);
  for (int turn = 0; turn < 10; ++turn) {
    pool.down[1] = turn % 2 == 1;
    pool.run((pool.down[1] ? sees_one : sees_both).settle());
  }
  EXPECT_EQ(sees_both.policy.highest_counter(), 1);
}

TEST_F(NewMemory, ThatIsAdmittedDuringAReadIsReadWithItsPolicy) {
  pool.wipe(0);
  pool.spacing = 1ms;
  Party reader(pool, kOperator, {});
  ManagerPort& port = reader.replicas.ports()[0];
  pool.loses_reply = [this, first = true]() mutable {
    if (std::exchange(first, false)) rig.set_policy(raw(kHead), offsetof(PolicyRecord, banned), 1);
    rig.start_admitting();
    return false;
  };
  const Replica copy = pool.run(read_replica(port.reader, port.layout));
  EXPECT_TRUE(copy.serves() && copy.policy().bans(kHead));
}

TEST_F(NewMemory, ALiftedBanFencesNoLaterIncarnation) {
  pool.spacing = 1ms;
  for (int requests = 1; requests <= 4; ++requests) {
    const Head head = kHead + requests;
    const auto ban = [&](Setting held, Setting wanted) {
      const Address banned = rig.layout.policy.at(raw(head)) + offsetof(PolicyRecord, banned);
      ASSERT_EQ(rig.manager.send(Op::kCas, bytes_of(Cas{banned, held.bits(), wanted.bits()})).status(),
                Status::kOk);
    };
    ban({}, {1, 8, 1});
    pool.run(Party(pool, kOperator, {}).settle());
    pool.loses_reply = [&, left = requests]() mutable {
      if (--left != 0) return false;
      ban({1, 8, 1}, {2, 8, 0});
      rig.attach(raw(head));
      return false;
    };
    EXPECT_TRUE(pool.run(Party(pool, kOperator, {}).settle()).at(0).serves());
    EXPECT_TRUE(rig.record(raw(head)).tenancy.is_live()) << "after request " << requests;
    pool.loses_reply = [] { return false; };
  }
}

}  // namespace
}  // namespace tenure::control
