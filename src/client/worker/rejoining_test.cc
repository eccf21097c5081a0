// Calls that are made while one of two devices is silent, or has yet to give the worker its next tenancy.
#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

// Another host fills both devices.
class OneDeviceBehind : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 64;

  OneDeviceBehind() {
    core.update(grant);
    Grant others = grant;
    others.head = Head{1};
    for (const size_t device : {0, 1})
      others.devices[device].credential = Credential{pool.rigs[device].worker(1).identity()};
    other.update(others);
    for (int count = 0; count < 2; ++count, pool.pass(10ms)) {
      other.claim({kBlocks}, 1s,
                  [this](Result<Handle> claim) { held[claim.value()->tenancy->device] = claim.value(); });
    }
  }
  void fence() {
    for (const device::Rig& rig : pool.rigs) {
      const Fence order{rig.record(0).tenancy.number(), 0, Head{}, FenceCause::kOperator};
      ASSERT_EQ(rig.manager.command(Op::kFence, order), Status::kOk);
    }
    next = grant;
    for (const size_t device : {0, 1})
      next.devices[device].credential = Credential{pool.rigs[device].worker(0).identity()};
    grant.devices[0] = next.devices[0];
    core.update(grant);
  }
  void give_from(size_t device) {
    other.extents().give(held[device], 0, "tag", 60s, 1s,
                         [](const Result<>& given) { EXPECT_TRUE(given.ok()); });
    pool.pass(10ms);
  }
  auto note() {
    return [this](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); };
  }
  // Of a claim that another worker of the host has made under `next`.
  Permit siblings_permit(size_t device) {
    Grant only = next;
    only.devices[1 - device].credential.reset();
    other.release(held[device], 1s, [](const Result<bool>&) {});
    sibling.update(only);
    pool.pass(10ms);
    sibling.claim({1}, 1s, [&](Result<Handle> claim) { held[device] = claim.value(); });
    pool.pass(10ms);
    const DeviceSession& session = held[device]->tenancy->session;
    const TableEntry entry = held[device]->entries[0];
    return {session.pool_block(entry.block), entry.word.bits(), session.era()};
  }
  void load(WorkerCore& worker, const Permit& permit) {
    answer.clear();
    worker.access_permitted(std::array{PermitRun{permit, 0, 1}}, Target(byte), 10s, [this](Result<> loaded) {
      answer = loaded.ok() ? "loaded" : loaded.error().what();
    });
    pool.pass(10ms);
  }
  void load_before_the_grant(WorkerCore& worker) {
    load(worker, siblings_permit(1));
    worker.update(next);
    pool.pass(10ms);
  }

  control::TestPool pool;
  Grant grant = grant_on_new_devices(pool, 2, kBlocks);
  Grant next;
  std::string answer;
  std::array<std::byte, 1> byte{};
  WorkerCore core{pool};
  WorkerCore sibling{pool};
  WorkerCore other{pool};
  std::array<Handle, 2> held;
};

TEST_F(OneDeviceBehind, AClaimWaitsForItsTenancyThere) {
  other.release(held[1], 1s, [](const Result<bool>&) {});
  fence();
  core.claim({1}, 10s, note());
  pool.pass(50ms);
  core.update(next);
  pool.pass(10ms);
  EXPECT_EQ(answer, "granted");
}

TEST_F(OneDeviceBehind, ButOnlyAsLongAsForASilentDevice) {
  fence();
  core.claim({1}, 10s, note());
  pool.pass(550ms);
  EXPECT_NE(answer.find("refused (full)"), std::string::npos) << answer;
}

TEST_F(OneDeviceBehind, SoDoesAnAcceptThatLooksOnce) {
  fence();
  give_from(1);
  core.extents().accept("tag", kBlocks, 0s, note());
  pool.pass(20ms);
  core.update(next);
  pool.pass(10ms);
  EXPECT_EQ(answer, "granted");
}

TEST_F(OneDeviceBehind, SuchAnAcceptPassesOverASilentOneInTime) {
  give_from(0);
  pool.run(core.router().tenancy(1)->session.reachable());
  // Its link still takes bytes, as a socket's buffer does, so it does not seem down.
  pool.down[1] = true;
  pool.per_byte = 100ms;
  const Task<bool> sending = core.router().tenancy(1)->session.reachable();
  pool.per_byte = {};
  core.extents().accept("other", kBlocks, 0s, note());
  pool.pass(300ms);
  core.extents().accept("tag", kBlocks, 0s, note());
  pool.pass(100ms);
  EXPECT_EQ(answer, "granted");
}

TEST_F(OneDeviceBehind, AnAcceptTakesTheOnlyOfferThoughItsDeviceIsLate) {
  core.extents().accept("tag", kBlocks, 20s, note());
  pool.lag[1] = 200ms;
  pool.pass(10s);
  other.extents().give(held[1], 0, "tag", 60s, 5s, [](const Result<>& given) { EXPECT_TRUE(given.ok()); });
  pool.pass(8s);
  EXPECT_EQ(answer, "granted");
}

TEST_F(OneDeviceBehind, ABanThatOnlyTheLastDeviceHasToldOfEndsAClaimAtOnce) {
  WorkerCore banned{pool};
  grant.devices[0].credential = grant.devices[1].credential = std::nullopt;
  grant.devices[0].obstacle = Status::kBroken;
  grant.devices[1].obstacle = Status::kBanned;
  banned.update(grant);
  banned.claim({1}, 10s, note());
  pool.pass(10ms);
  EXPECT_EQ(answer, fenced(FenceCause::kBan).what());
}

TEST_F(OneDeviceBehind, APermitOfTheNextIncarnationWaitsForItsGrant) {
  fence();
  load_before_the_grant(core);
  EXPECT_EQ(answer, "loaded");
}

TEST_F(OneDeviceBehind, SoDoesOneOfNewMemory) {
  next = grant;
  grant.devices[1].credential->identity.device = DeviceId{UINT64_MAX / 3};
  core.update(grant);
  load_before_the_grant(core);
  EXPECT_EQ(answer, "loaded");
}

TEST_F(OneDeviceBehind, AndOneOfAnAddedDevice) {
  next = grant;
  grant.devices.pop_back();
  WorkerCore behind{pool};
  behind.update(grant);
  load_before_the_grant(behind);
  EXPECT_EQ(answer, "loaded");
}

TEST_F(OneDeviceBehind, OnlyTheFirstPermitOfLostMemoryWaits) {
  next = grant;
  Permit old = siblings_permit(1);
  old.era ^= UINT64_MAX / 3;
  load(core, old);
  pool.pass(200ms);
  EXPECT_EQ(answer, fenced(FenceCause::kDeviceLost).what());
  load(core, old);
  EXPECT_EQ(answer, fenced(FenceCause::kDeviceLost).what());
}

}  // namespace
}  // namespace tenure::worker
