#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

void show_a_quota_of_ten(control::TestPool& pool) {
  Figures figures{.polled = device::kStart,
                  .quota = 10,
                  .counted = (1U << pool.rigs.size()) - 1,
                  .cause = Figures::Cause::kQuota};
  figures.shares[0] = 10;
  for (device::Rig& rig : pool.rigs) {
    rig.manager.send_store(rig.layout.figures.at(0), encode_figures(figures, pool.rigs.size()));
  }
  pool.pass(50ms);
}

// The figures still show a quota that has been lifted.
TEST(QuotaWait, AQuotaThatNoDeviceConfirmsIsNoGroundForARefusal) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, 1000));
  show_a_quota_of_ten(pool);

  std::string answer;
  core.claim({20}, 10s,
             [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
  pool.pass(control::TestPool::kRoundTrip / 2);
  pool.down[0] = true;
  pool.reset_links();
  pool.pass(200ms);
  EXPECT_EQ(answer, "");
  pool.down[0] = false;
  pool.pass(3s);
  EXPECT_EQ(answer, "granted");
}

void split_a_quota_of_ten(control::TestPool& pool) {
  for (device::Rig& rig : pool.rigs) {
    rig.set_policy(0, offsetof(PolicyRecord, quota), 10 + 1);
    ASSERT_EQ(rig.manager.swap(rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment), 0,
                               Allotment().changed_to(5).bits()),
              Status::kOk);
    rig.manager.send_store(control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended)),
                           bytes_of(device::kStart + pool.now().time_since_epoch()));
  }
}

TEST(QuotaWait, AFirstClaimWaitsUntilAManagerHasOpenedALoneDevicesNewMemory) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, 1000));
  split_a_quota_of_ten(pool);
  const Address allotment = pool.rigs[0].layout.policy.at(0) + offsetof(PolicyRecord, allotment);
  const Allotment open = Allotment().changed_to(5);
  const Allotment closed = open.changed_to(0);
  ASSERT_EQ(pool.rigs[0].manager.swap(allotment, open.bits(), closed.bits()), Status::kOk);

  std::string answer;
  core.claim({1}, 10s, [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
  pool.pass(200ms);
  ASSERT_EQ(pool.rigs[0].manager.swap(allotment, closed.bits(), closed.changed_to(10).bits()), Status::kOk);
  pool.pass(100ms);
  EXPECT_EQ(answer, "granted");
}

TEST(QuotaWait, ADeviceThatFallsSilentAsItIsAskedToConfirmDelaysNoRefusalByASecond) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 1000));
  split_a_quota_of_ten(pool);
  show_a_quota_of_ten(pool);

  pool.down[home_of(Head{}, 2)] = true;
  std::string answer;
  core.claim({20}, 10s,
             [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
  pool.pass(1s);
  EXPECT_NE(answer.find("refused (quota)"), std::string::npos) << answer;
}

TEST(QuotaWait, ADeviceThatFallsSilentDuringTheWaitForAMoveDelaysNoRefusalByASecond) {
  for (Duration silent_from = 50us; silent_from < 1s; silent_from += std::min<Duration>(silent_from, 50ms)) {
    control::TestPool pool;
    std::string answer;
    WorkerCore core(pool);
    core.update(grant_on_new_devices(pool, 2, 1000));
    split_a_quota_of_ten(pool);
    pool.pass(50ms);
    core.claim({8}, 10s,
               [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
    pool.pass(silent_from);
    pool.down[1] = true;
    pool.pass(1s - silent_from);
    EXPECT_NE(answer.find("refused (quota)"), std::string::npos) << silent_from.count() << answer;
  }
}

TEST(QuotaWait, ABrokenLinkDuringTheWaitForAMoveCostsOnlyTime) {
  control::TestPool pool;
  std::string answer;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 1000));
  split_a_quota_of_ten(pool);
  core.claim({8}, 10s, [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
  pool.pass(50ms);
  pool.down[1] = true;
  pool.pass(20ms);
  pool.down[1] = false;
  pool.reset_links();
  pool.pass(100ms);
  const device::Rig& rig = pool.rigs[0];
  const Allotment part = Allotment().changed_to(5);
  ASSERT_EQ(rig.manager.swap(rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment), part.bits(),
                             part.changed_to(8).bits()),
            Status::kOk);
  pool.pass(100ms);
  EXPECT_EQ(answer, "granted");
}

TEST(QuotaWait, ReadingsOfASlowLinkAreAwaitedPastThePatience) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 1000));
  pool.round_trip = 350ms;
  Demand demand(core.router(), [] {});
  QuotaWait quota(core.router(), demand);
  for (int count = 0; count < 20; ++count) {
    for (const size_t device : {0, 1})
      std::ignore = core.router().tenancy(device)->session.claims().load(pool.rigs[0].layout.header.start, 8);
    pool.pass(351ms);
  }
  split_a_quota_of_ten(pool);
  Task<bool> fits = quota.await({.blocks = 8});
  pool.pass(750ms);
  device::Rig& rig = pool.rigs[1];
  ASSERT_EQ(
      rig.manager.swap(rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment),
                       Allotment().changed_to(5).bits(), Allotment().changed_to(5).changed_to(8).bits()),
      Status::kOk);
  EXPECT_TRUE(pool.run(std::move(fits)));
}

// As if it had claimed on one device and released on the other between their two readings.
TEST(QuotaWait, ASiblingThatIsCountedOnTwoDevicesIsNoGroundForARefusal) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 1000));
  pool.pass(50ms);
  std::vector<decltype(pool.rigs[0].manager)> siblings;
  for (device::Rig& rig : pool.rigs) {
    siblings.push_back(rig.join(
        rig.connect({rig.device->info().id, rig.record(0).tenancy.number(), {}, 0, Head{}, Role::kAgent}),
        1));
    for (uint32_t block = 0; block < 40; ++block) rig.claim(siblings.back(), block);
    rig.set_policy(0, offsetof(PolicyRecord, quota), 100 + 1);
    ASSERT_EQ(rig.manager.swap(rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment), 0,
                               Allotment().changed_to(50).bits()),
              Status::kOk);
    rig.manager.send_store(control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended)),
                           bytes_of(device::kStart));
  }
  pool.pass(50ms);

  Demand demand(core.router(), [] {});
  QuotaWait quota(core.router(), demand);
  Task<bool> fits = quota.await({.blocks = 30});
  pool.pass(control::TestPool::kRoundTrip);
  for (uint32_t block = 0; block < 40; ++block) pool.rigs[0].release(siblings[0], block);
  while (fits.running()) pool.pass(1ms);
  EXPECT_TRUE(fits.result());
}

}  // namespace
}  // namespace tenure::worker
