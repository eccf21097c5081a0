// One worker, under figures that the test makes up.
#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "control/pool/policy.h"

namespace tenure::worker {
namespace {

class GivenFigures : public testing::Test {
 protected:
  void add_devices(std::initializer_list<BlockCount> sizes) {
    Grant grant;
    for (const BlockCount blocks : sizes) {
      const Credential credential{pool.add(blocks).worker(0).identity()};
      grant.devices.push_back({pool.sites.back().endpoint, grant.devices.size() << 20, blocks, credential});
    }
    core.update(grant);
    figures.counted = (1 << sizes.size()) - 1;
    figures.shares.fill(Figures::kNoShare);
  }
  DeviceTime device_time() const { return device::kStart + pool.now().time_since_epoch(); }
  // By default for long enough that even an idle worker has seen them.
  void publish(int rounds = 12) {
    for (int round = 0; round < rounds; ++round) {
      figures.polled = device_time();
      pool.rigs[0].manager.send_store(pool.rigs[0].layout.figures.at(0), bytes_of(figures));
      pool.pass(kLookInterval);
    }
  }
  // Null if it is refused.
  Handle claim(BlockCount blocks) {
    std::optional<Handle> answer;
    core.claim({blocks}, 10s, [&](Result<Handle> claim) { answer = claim.ok() ? claim.value() : Handle(); });
    while (!answer) pool.pass(1ms);
    return *answer;
  }

  control::TestPool pool;
  Figures figures;
  WorkerCore core{pool};
};

TEST_F(GivenFigures, AWorkerThatOnlyEvictsRenewsNothingOnADeviceThatMustBeEmptied) {
  add_devices({1000, 1000});
  std::vector<Handle> held;
  while (held.size() < 100) held.push_back(claim(10));
  figures.shares[0] = 1000;
  figures.leave = 1000;
  figures.move = 0.5;
  figures.free[1] = 1000;
  publish();
  for (Handle& each : held) {
    ASSERT_EQ(core.lack(10, false), 10);
    core.stock().drop({each.detach(), false, true});
    core.attend();
    ASSERT_TRUE(each = claim(10));
  }
  EXPECT_EQ(core.router().held(0), 0);
}

TEST_F(GivenFigures, AReserveLeavesADeviceThatMustBeEmptied) {
  add_devices({10000, 10000});
  const Task<> beating = keep_beating(pool, 0);
  figures.most_reserved = 1000;
  figures.free = {10000, 10000};
  publish();
  core.refill().open(64, true, 1s, [](const Result<>&) {});
  pool.pass(10ms);
  const size_t place = core.router().held(0) > 0 ? 0 : 1;
  figures.place = DeviceIndex{} + place;
  figures.leave = 10000;
  figures.move = 1;
  publish(3);
  EXPECT_EQ(core.router().held(place), 0);
  EXPECT_GT(core.router().held(1 - place), 0);
}

// It may grow by one block, but owes if it asks for the whole batch.
TEST_F(GivenFigures, VictimsThatAReserveMayNotRenewAreFreed) {
  add_devices({10000});
  const Task<> beating = keep_beating(pool, 0);
  figures.most_reserved = 1000;
  publish();
  core.refill().open(64, true, 1s, [](const Result<>&) {});
  const auto turn_over = [this] {
    core.drop(Handle::adopt(core.stock().take(core.refill().size(), pool.uptime()).holding));
    pool.pass(1ms);
  };
  pool.pass(10ms);
  turn_over();
  figures.shares[0] = 54;
  figures.free[0] = 10000 - core.router().held();
  figures.kept = figures.free[0] - 2;
  publish(2);
  turn_over();
  EXPECT_EQ(core.router().tenancy(0)->outbox.held().size(), 0);
}

TEST_F(GivenFigures, AClaimThatWaitsForItsQuotasPartsIsMadeKnownButDoesNotPress) {
  add_devices({1000, 1000});
  for (const device::Rig& rig : pool.rigs) {
    rig.set_policy(0, offsetof(PolicyRecord, quota), 21);
    ASSERT_EQ(rig.manager.swap(rig.layout.policy.at(0) + offsetof(PolicyRecord, share), 0,
                               Share().changed_to(10).bits()),
              Status::kOk);
    rig.manager.send_store(control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended)),
                           bytes_of(device_time()));
  }
  core.claim({15}, 10s, [](const Result<Handle>&) {});
  pool.pass(50ms);
  const auto record = pool.rigs[0].manager.read<WorkerRecord>(pool.rigs[0].layout.records.at(0));
  EXPECT_EQ(record.claim, 15);
  EXPECT_TRUE(record.has(WorkerRecord::kForQuota));
  EXPECT_FALSE(record.has(WorkerRecord::kPressed | WorkerRecord::kDenied));
}

}  // namespace
}  // namespace tenure::worker
