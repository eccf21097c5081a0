// A raw store reaches the claims that its worker holds, and nothing else.
#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

class RawStores : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 32 * kSegmentBlocks;

  void SetUp() override {
    core.update(grant_on_new_devices(pool, 1, kBlocks));
    agent = keep_beating(pool, 0);
    pool.pass(1ms);
  }

  Handle claim(BlockCount blocks) {
    Handle handle;
    core.claim({blocks, true}, 10s, [&handle](Result<Handle> result) { handle = std::move(result.value()); });
    while (!handle) pool.pass(100us);
    return handle;
  }
  void open_reserve() {
    core.refill().open(8, true, 1s, [](const Result<>&) {});
    pool.pass(100ms);
  }
  void begin_store(Address address) {
    outcome.reset();
    core.access_raw(raw(address), bytes_of(++stamp), 10s,
                    [this](Result<> result) { outcome = std::move(result); });
  }
  // Whether it was acknowledged, which must be just when it has landed.
  bool stores(Block block) {
    const uint64_t sent = session().bulk().requests_sent();
    begin_store(address_of(block));
    while (!outcome) pool.pass(10us);
    EXPECT_EQ(session().bulk().requests_sent(), sent + 1);
    EXPECT_TRUE(outcome->ok() || outcome->error().failure() == Failure::kNotOwner);
    EXPECT_EQ(load(address_of(block)) == stamp, outcome->ok());
    return outcome->ok();
  }
  uint64_t load(Address address) {
    uint64_t value = 0;
    bool done = false;
    core.access_raw(raw(address), Target(std::as_writable_bytes(std::span(&value, 1))), 10s,
                    [&done](const Result<>&) { done = true; });
    while (!done) pool.pass(10us);
    return value;
  }
  DeviceSession& session() { return core.router().tenancy(0)->session; }

  control::TestPool pool;
  Task<> agent;
  uint64_t stamp = 0x0101'0101'0101'0101;
  std::optional<Result<>> outcome;
  WorkerCore core{pool};
};

TEST_F(RawStores, ReachABlockOfTheReserveOnlyWhileItIsTaken) {
  open_reserve();
  const Entries stocked = core.stock().list(*core.router().tenancy(0));
  ASSERT_FALSE(stocked.empty());
  for (const TableEntry& entry : stocked) EXPECT_FALSE(stores(entry.block));
  Handle taken = core.take(1);
  const Block block = taken->entries[0].block;
  EXPECT_TRUE(stores(block));
  core.drop(std::move(taken));
  const Handle in_the_same_holding = core.take(1);
  EXPECT_FALSE(stores(block));
}

TEST_F(RawStores, DoNotLandInATakeThatOvertakesThem) {
  open_reserve();
  const Block next = core.stock().list(*core.router().tenancy(0)).at(0).block;
  begin_store(address_of(next));
  const Handle taken = core.take(1);
  ASSERT_EQ(taken->entries[0].block, next);
  pool.pass(1s);
  EXPECT_TRUE(outcome && !outcome->ok());
  EXPECT_EQ(load(address_of(next)), 0);
}

TEST_F(RawStores, MissADroppedBlockThatIsStillTheWorkers) {
  Handle held = claim(1);
  const Block block = held->entries[0].block;
  EXPECT_TRUE(stores(block));
  const std::shared_ptr<void> gathering = core.gather(1s);
  core.drop(std::move(held));
  EXPECT_FALSE(stores(block));
  EXPECT_TRUE(session().is_mine(block));
}

TEST_F(RawStores, DoNotLandInARenewalThatIsUnderWay) {
  Handle held = claim(1);
  const Block block = held->entries[0].block;
  const std::shared_ptr<void> gathering = core.gather(1s);
  core.drop(std::move(held));
  Handle renewed;
  core.claimer().order({.blocks = 1, .began = pool.now(), .deadline = pool.now() + 1s, .renews_on = 0},
                       [&renewed](Result<Handle> result) { renewed = std::move(result.value()); });
  EXPECT_FALSE(stores(block));
  ASSERT_TRUE(renewed && renewed->entries[0].block == block);
  EXPECT_TRUE(stores(block));
}

TEST_F(RawStores, MissABlockWhoseReleaseOrGiveHasBegun) {
  const Handle released = claim(2);
  const Handle given = claim(1);
  EXPECT_TRUE(stores(given->entries[0].block));
  // So that the blocks cannot leave yet.
  for (const Handle& handle : {released, given}) handle->begin_access();
  core.release_part(released, std::array<PoolBlock, 1>{raw(released->entries[1].block)}, 1s,
                    [](const auto&) {});
  EXPECT_FALSE(stores(released->entries[1].block));
  EXPECT_TRUE(stores(released->entries[0].block));
  core.release(released, 1s, [](const auto&) {});
  EXPECT_FALSE(stores(released->entries[0].block));
  core.extents().give(given, 0, "tag", 60s, 1s, [](const auto&) {});
  EXPECT_FALSE(stores(given->entries[0].block));
  for (const Handle& handle : {released, given}) handle->end_access(0);
}

TEST_F(RawStores, ReachAClaimWhoseGiveWasCalledOff) {
  const Handle held = claim(1);
  held->begin_access();
  const Cancel giving = core.extents().give(held, 0, "tag", 60s, 1s, [](const auto&) {});
  EXPECT_FALSE(stores(held->entries[0].block));
  giving.lock()->cancel();
  held->end_access(0);
  EXPECT_TRUE(stores(held->entries[0].block));
}

TEST_F(RawStores, ReachJoinedAndAcceptedClaims) {
  const Handle part = claim(1);
  const Block block = part->entries[0].block;
  EXPECT_TRUE(stores(block));
  const Handle joined = core.join(std::array{claim(1).get(), part.get()}).value();
  EXPECT_TRUE(stores(block));
  core.extents().give(joined, 0, "tag", 60s, 1s, [](const auto&) {});
  pool.pass(100ms);
  EXPECT_FALSE(stores(block));
  Handle accepted;
  core.extents().accept("tag", 2, 1s, [&accepted](Result<Handle> result) { accepted = result.value(); });
  pool.pass(100ms);
  EXPECT_TRUE(stores(block));
}

TEST_F(RawStores, AreRejectedWholeIfOneBlockHasLeftTheClaim) {
  const Handle held = claim(2);
  const Address across = address_of(held->entries[0].block) + (kBlockBytes - 4);
  begin_store(across);
  const uint64_t first = stamp;
  EXPECT_EQ(load(across), first);
  held->begin_access();
  core.release_part(held, std::array<PoolBlock, 1>{raw(held->entries[1].block)}, 1s, [](const auto&) {});
  begin_store(across);
  EXPECT_EQ(load(across), first);
  EXPECT_TRUE(outcome && !outcome->ok());
  held->end_access(0);
}

TEST_F(RawStores, AreJudgedRightlyAfterHoldingsHaveBeenUnmapped) {
  std::vector<Handle> held(kBlocks - kSegmentBlocks);
  for (Handle& handle : held) handle = claim(1);
  const Block last = held.back()->entries[0].block;
  EXPECT_TRUE(stores(last));
  const std::shared_ptr<void> gathering = core.gather(10s);
  for (; held.size() > 1; held.pop_back()) core.drop(std::move(held.back()));
  core.ledger().trim();
  ASSERT_TRUE(session().is_mine(last));
  EXPECT_FALSE(stores(last));
  EXPECT_TRUE(stores(held[0]->entries[0].block));
}

}  // namespace
}  // namespace tenure::worker
