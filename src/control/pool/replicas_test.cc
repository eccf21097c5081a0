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
    Party(TestPool& pool, Head party, Policy known) : replicas(pool, Key(), party), policy(std::move(known)) {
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
    rig.answer_start();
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

TEST_F(NewMemory, GetsEachOfAThousandRulesOnceFromRivals) {
  std::array disks{banning(1, 1, false), banning(1, 1, false)};
  for (uint32_t id = 1; id <= 1000; ++id) {
    for (uint32_t disk = 0; disk < 2; ++disk) {
      if (id % 3 != disk)
        disks[disk].merge(id, {fmt::format("{:n<90}", id), {.limit = {id + disk, 8, disk}}});
    }
  }
  Policy all = disks[0];
  all.merge(disks[1]);
  for (Duration lead{}; lead < 6 * TestPool::kRoundTrip; lead += TestPool::kRoundTrip / 2) {
    bans_after(disks[0], disks[1], lead);
    const Replica copy = pool.run(Party(pool, kOperator, {}).settle()).at(0);
    EXPECT_TRUE(copy.policy().namespaces == all.namespaces);
    EXPECT_EQ(ManagersBoard::of(copy.heads.header).rules.used, 1000);
    EXPECT_EQ(ManagersBoard::of(copy.heads.header).rules.version, all.rules_version());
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

TEST_F(NewMemory, IsAdmittedOnTheWordOfTheManagersAndOfNoOtherDevice) {
  pool.add(512);
  pool.wipe(0);
  for (const Head party : {kOperator, kManager})
    EXPECT_FALSE(pool.run(Party(pool, party, {}).settle()).at(0).serves());
  rig.answer_start();
  EXPECT_TRUE(pool.run(Party(pool, kManager, {}).settle()).at(0).serves());
}

TEST_F(NewMemory, CostsNoCountersWhileItWaitsForAManager) {
  pool.add(512);
  pool.wipe(0);
  pool.wipe(1);
  Party sees_both(pool, kManager, banning(1, 1, true));
  Party sees_one(pool, kManager + 1, banning(1, 1, true));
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
    for (int turn = 0; turn < 2; ++turn)
      EXPECT_TRUE(pool.run(Party(pool, kOperator, {}).settle()).at(0).serves());
    EXPECT_TRUE(rig.record(raw(head)).tenancy.is_live()) << "after request " << requests;
    pool.loses_reply = [] { return false; };
  }
}

TEST(ManyDevices, EachKeepsThePolicyOfAll) {
  TestPool pool;
  for (size_t device = 0; device < 34; ++device) pool.add(8);
  Replicas replicas(pool, Key(), kOperator);
  replicas.extend(pool.sites);
  Policy policy{.draining = {1, 8, 1}};
  policy.devices[33] = {{2, 8, raw(Duty::kDraining)}, {3, 8, 4}};
  policy.devices[16].suspended_until = policy.devices[63].suspended_until = {3, 8, 5};
  const DevicePolicies wanted = policy.devices;
  for (size_t device = 0; const Replica& copy : pool.run(replicas.settle(policy))) {
    EXPECT_EQ(copy.policy().devices, wanted);
    EXPECT_EQ(copy.heads.header.is_draining(), device == 0 || device == 33) << device;
    ++device;
  }
}

}  // namespace
}  // namespace tenure::control
