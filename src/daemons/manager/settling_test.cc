// Commands and managers on devices that differ: in what they have heard, and in their pace.
#include <gtest/gtest.h>

#include "control/pool/operator.h"
#include "control/pool/testing.h"
#include "daemons/manager/manager.h"

namespace tenure::manager {
namespace {

using control::Duty;

constexpr Head kHead{5};

struct KeptDisk : ManagerEnvironment {
  Task<bool> save(const control::Policy& saved) override {
    policy = saved;
    co_return true;
  }
  control::Policy policy;
};

class Settling : public testing::Test {
 protected:
  std::span<const control::Site> add_devices() {
    for (int device = 0; device < 3; ++device) pool.add(1024);
    return pool.sites;
  }
  std::unique_ptr<Manager> start(KeptDisk& its) {
    return std::make_unique<Manager>(pool, ManagerOptions{.devices = pool.sites}, its, its.policy);
  }
  static void attach_with_new_key(device::Rig& rig) {
    const device::Client agent = rig.connect({.key_generation = 1, .head = kHead, .role = Role::kAgent});
    ASSERT_EQ(agent.command(Op::kAttach, Attach{.nonce = 1}), Status::kOk);
  }
  // As when every machine has lost power.
  std::unique_ptr<Manager> start_cold(KeptDisk& its) {
    pool.reset_links();
    for (size_t device = 0; device < pool.rigs.size(); ++device) pool.wipe(device);
    auto manager = start(its);
    pool.pass(1s);
    return manager;
  }
  bool is_banned() { return pool.run(op.status()).policy.heads[kHead].banned.value() != 0; }

  control::TestPool pool;
  control::Operator op{pool, add_devices(), {}};
  KeptDisk disk;
};

TEST_F(Settling, DrainsOfSeveralDevicesAtOnceAllStand) {
  const auto manager = start(disk);
  control::Operator rival(pool, pool.sites, {});
  Task<control::ChangeOutcome> first = op.set_duty(DeviceIndex{0}, Duty::kDraining);
  Task<control::ChangeOutcome> second = rival.set_duty(DeviceIndex{1}, Duty::kDraining);
  ASSERT_TRUE(pool.run(std::move(first)).complete() && pool.run(std::move(second)).complete());
  pool.pass(2s);
  const control::PoolStatus status = pool.run(op.status());
  EXPECT_TRUE(status.policy.drains(0) && status.policy.drains(1));
  EXPECT_EQ(std::tuple(status.total, status.free, status.shared), std::tuple(1024, 1024, 1024));
}

TEST_F(Settling, AStalledDeviceDelaysNoFenceOnTheOthers) {
  pool.rigs[0].attach(raw(kHead));
  pool.down[1] = true;
  const control::ChangeOutcome outcome = pool.run(op.fence(kHead, FenceCause::kOperator, 600ms));
  EXPECT_FALSE(pool.rigs[0].record(raw(kHead)).tenancy.is_live());
  ASSERT_EQ(outcome.unreached.size(), 1);
  EXPECT_EQ(outcome.unreached[0].device, DeviceIndex{1});
}

TEST_F(Settling, AStalledDeviceDelaysNoNewOne) {
  const auto manager = start(disk);
  pool.pass(1500ms);
  pool.down[1] = true;
  pool.reset_links();
  pool.wipe(2);
  pool.pass(600ms);
  EXPECT_NE(pool.rigs[2].header().admitting, 0);
}

TEST_F(Settling, ADeviceThatIsOnlySlowStillGetsEachChange) {
  const auto manager = start(disk);
  pool.lag[1] = 200ms;
  EXPECT_TRUE(pool.run(op.ban(kHead, 30s)).complete());
}

// A manager's disk is away while every machine loses power, and returns later.
class ReturningDisk : public Settling {
 protected:
  void back_up() {
    ASSERT_TRUE(pool.run(op.set_silence(1h)).complete());
    stand_in = disk;
  }
  void lose_everything() {
    manager.reset();
    manager = start_cold(stand_in);
  }
  void bring_disk_back() {
    manager.reset();
    manager = start(disk);
    pool.pass(2s);
  }
  void ban_and_unban() {
    ASSERT_TRUE(pool.run(op.ban(kHead)).complete() && pool.run(op.unban(kHead)).complete());
  }
  void expect_a_later_ban_to_hold() {
    lose_everything();
    ASSERT_TRUE(pool.run(op.ban(kHead)).complete());
    pool.rigs[0].attach(1);
    bring_disk_back();
    EXPECT_TRUE(is_banned());
    EXPECT_TRUE(pool.rigs[0].record(1).tenancy.is_live());
  }
  void lose_a_revocation() {
    back_up();
    ASSERT_TRUE(pool.run(op.revoke_keys(kHead, 1)).complete());
    lose_everything();
  }
  bool is_live() { return pool.rigs[0].record(raw(kHead)).tenancy.is_live(); }

  KeptDisk stand_in;
  std::unique_ptr<Manager> manager = start_cold(disk);
};

TEST_F(ReturningDisk, UndoesNoLaterChange) {
  ASSERT_TRUE(pool.run(op.fence(Head{1})).complete());
  ban_and_unban();
  expect_a_later_ban_to_hold();
}

TEST_F(ReturningDisk, UndoesNoneIfABackupStoodIn) {
  back_up();
  ban_and_unban();
  expect_a_later_ban_to_hold();
}

TEST_F(ReturningDisk, UndoesNoneIfItsFoundingWasByALaterClock) {
  ban_and_unban();
  manager.reset();
  disk.policy.founded += Duration(24h).count();
  expect_a_later_ban_to_hold();
}

TEST_F(ReturningDisk, RepeatsNoFence) {
  back_up();
  ASSERT_TRUE(pool.run(op.fence(kHead)).complete() && pool.run(op.set_silence(2h)).complete());
  lose_everything();
  pool.rigs[0].attach(raw(kHead));
  bring_disk_back();
  EXPECT_TRUE(is_live());
  ASSERT_TRUE(pool.run(op.fence(kHead)).complete());
  EXPECT_FALSE(is_live());
}

TEST_F(ReturningDisk, FencesARevokedKeyThatHasAttachedSince) {
  lose_a_revocation();
  pool.rigs[0].attach(raw(kHead));
  bring_disk_back();
  EXPECT_FALSE(is_live());
}

TEST_F(ReturningDisk, SparesAHostWithTheNewKey) {
  lose_a_revocation();
  attach_with_new_key(pool.rigs[0]);
  bring_disk_back();
  EXPECT_EQ(pool.run(op.status()).policy.heads[kHead].key_floor.value(), 1);
  EXPECT_TRUE(is_live());
}

TEST_F(Settling, ARevocationThatReachesADeviceLateFencesOnlyTheOldKey) {
  pool.down[1] = pool.down[2] = true;
  ASSERT_TRUE(pool.run(op.revoke_keys(kHead, 1)).recorded);
  pool.rigs[1].attach(raw(kHead));
  attach_with_new_key(pool.rigs[2]);
  pool.down[1] = pool.down[2] = false;
  const auto manager = start(disk);
  pool.pass(2s);
  EXPECT_FALSE(pool.rigs[1].record(raw(kHead)).tenancy.is_live());
  EXPECT_TRUE(pool.rigs[2].record(raw(kHead)).tenancy.is_live());
}

// Of a host, or else of a device.
class Removal : public Settling, public testing::WithParamInterface<bool> {
 protected:
  static constexpr DeviceIndex kDevice{1};

  static Task<control::ChangeOutcome> drain(control::Operator& by) {
    return GetParam() ? by.drain_for_removal(kHead) : by.drain_for_removal(kDevice);
  }
  static Task<control::ChangeOutcome> undo(control::Operator& by) {
    return GetParam() ? by.set_quota(kHead, std::nullopt) : by.set_duty(kDevice, Duty::kServing);
  }
  bool is_drained() {
    control::Policy policy = pool.run(op.status()).policy;
    return GetParam() ? policy.heads[kHead].drained() : policy.drains(raw(kDevice));
  }
  // What is sent after so many round trips arrives late.
  void delay_after(int round_trips, Duration delay) {
    pool.pass(round_trips * control::TestPool::kRoundTrip);
    pool.lag.fill(delay);
    pool.pass(control::TestPool::kRoundTrip);
    pool.lag = {};
  }

  const std::unique_ptr<Manager> manager = start(disk);
};

// Two changes that were made from readings older than the drain give the second a higher counter than it has.
TEST_P(Removal, KeepsItsDrainAgainstCommandsThatReadEarlier) {
  op.overrule_removals();
  for (int trips = 0; trips < 36; ++trips) {
    control::Operator removal(pool, pool.sites, {});
    control::Operator rival(pool, pool.sites, {});
    Task<control::ChangeOutcome> draining = drain(removal);
    delay_after(trips / 6, 20ms);
    {
      const Task<control::ChangeOutcome> first = undo(rival);
      pool.pass(10ms);
    }
    const Task<control::ChangeOutcome> second = undo(rival);
    delay_after(trips % 6, 2s);
    ASSERT_TRUE(pool.run(std::move(draining)).complete());
    pool.pass(2500ms);
    EXPECT_TRUE(is_drained()) << trips;
    ASSERT_TRUE(pool.run(undo(op)).complete());
  }
}

TEST_P(Removal, MayEndItsOwnDrainUnlessAnotherHasTakenOver) {
  ASSERT_TRUE(pool.run(drain(op)).complete() && pool.run(undo(op)).complete());
  EXPECT_FALSE(is_drained());
  ASSERT_TRUE(pool.run(drain(op)).complete());
  control::Operator next(pool, pool.sites, {});
  EXPECT_THROW(pool.run(drain(next)), std::runtime_error);
  next.overrule_removals();
  ASSERT_TRUE(pool.run(drain(next)).complete());
  EXPECT_THROW(pool.run(undo(op)), std::runtime_error);
  EXPECT_TRUE(is_drained());
}

INSTANTIATE_TEST_SUITE_P(Of, Removal, testing::Bool());

// One device and two managers. The second manager's disk has changes that the device has lost.
class RestoredDevice : public testing::Test {
 protected:
  RestoredDevice() {
    disks[1].policy.heads[kHead].banned = {6, raw(kOperator), 0};
    rig.open();
    pool.pass(2s);  // for which it waits for an agent's milestone
  }
  std::unique_ptr<Manager> start(unsigned index) {
    const ManagerOptions options{.index = index, .managers = 2, .devices = pool.sites};
    return std::make_unique<Manager>(pool, options, disks.at(index), disks.at(index).policy);
  }
  bool is_banned() { return pool.run(op.status()).policy.bans(kHead); }

  control::TestPool pool;
  device::Rig& rig = pool.add(1024);
  control::Operator op{pool, pool.sites, {}};
  std::array<KeptDisk, 2> disks;
};

TEST_F(RestoredDevice, CompletesNoChangeUntilEveryManagerHasBroughtItsDisk) {
  const auto first = start(0);
  const control::ChangeOutcome early = pool.run(op.ban(kHead));
  EXPECT_FALSE(early.complete());
  EXPECT_NE(early.shortfall().find("start every manager"), std::string::npos);
  Task<control::ChangeOutcome> ban = op.ban(kHead);
  pool.pass(1s);
  const auto second = start(1);
  EXPECT_TRUE(pool.run(std::move(ban)).complete());
  pool.pass(3s);
  EXPECT_TRUE(is_banned());
}

TEST_F(RestoredDevice, CostsNoCountersOnceEveryManagerHasBroughtItsDisk) {
  const auto first = start(0);
  const auto second = start(1);
  pool.pass(3s);
  ASSERT_TRUE(pool.run(op.ban(kHead)).complete());
  EXPECT_EQ(pool.run(op.status()).policy.highest_counter(), 7);
}

TEST_F(RestoredDevice, LosesNoChangeToTheManagerThatSavesIt) {
  Task<control::ChangeOutcome> ban = op.ban(kHead);
  pool.pass(100ms);
  const auto first = start(0);
  const auto second = start(1);
  EXPECT_TRUE(pool.run(std::move(ban)).complete());
  pool.pass(3s);
  EXPECT_TRUE(is_banned());
}

// Each manager's requests reach the device with its own index a moment before the other manager's.
class CrossedPool : public control::TestPool {
 public:
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override {
    const bool near = std::stoul(endpoint.address) == raw(credential.identity.head);
    return std::make_unique<LateLink>(*this, TestPool::dial(endpoint, credential, observer),
                                      near ? 0us : 10us);
  }

 private:
  struct LateLink : Link {
    LateLink(Runtime& its_runtime, std::unique_ptr<Link> its_link, Duration its_delay)
        : runtime(its_runtime), link(std::move(its_link)), delay(its_delay) {}
    void send(Op op, ByteView first, ByteView second) override {
      Bytes payload(first.begin(), first.end());
      payload.insert(payload.end(), second.begin(), second.end());
      timers.push_back(runtime.after(delay, [this, op, payload] { link->send(op, payload, {}); }));
    }
    uint64_t progress() const override { return link->progress(); }

    Runtime& runtime;
    std::unique_ptr<Link> link;
    Duration delay;
    std::deque<Timer> timers;
  };
};

TEST(ManagersInStep, StillShareOutAQuota) {
  CrossedPool pool;
  pool.add(1024);
  pool.add(1024);
  control::Operator op(pool, pool.sites, {});
  KeptDisk disk;
  {
    const Manager alone(pool, {.devices = pool.sites}, disk, {});
    ASSERT_TRUE(pool.run(op.set_quota(kHead, 100)).complete());
  }
  const auto allotment_on = [](device::Rig& rig) {
    const Range range{rig.layout.policy.at(raw(kHead)), sizeof(PolicyRecord)};
    return read_as<PolicyRecord>(rig.manager.send(Op::kLoad, bytes_of(range)).payload()).allotment;
  };
  for (device::Rig& rig : pool.rigs) {
    const Cas close = control::change_allotment(rig.layout, kHead, allotment_on(rig), 0);
    ASSERT_EQ(rig.manager.send(Op::kCas, bytes_of(close)).status(), Status::kOk);
  }
  const Manager first(pool, {.index = 0, .managers = 2, .devices = pool.sites}, disk, disk.policy);
  const Manager second(pool, {.index = 1, .managers = 2, .devices = pool.sites}, disk, disk.policy);
  pool.pass(2500ms);
  for (device::Rig& rig : pool.rigs) EXPECT_EQ(allotment_on(rig).limit(), 50);
}

}  // namespace
}  // namespace tenure::manager
