// What must be over before a block leaves its claim, and before a release is answered.
#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

class LettingGo : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 16 * kSegmentBlocks;

  void SetUp() override { core.update(grant_on_new_devices(pool, 1, kBlocks)); }

  Handle claim(BlockCount blocks) {
    Handle handle;
    core.claim({blocks}, 10s, [&handle](Result<Handle> result) { handle = std::move(result.value()); });
    while (!handle) pool.pass(1ms);
    return handle;
  }
  BlockCount owned() { return kBlocks - pool.rigs[0].header().free; }

  control::TestPool pool;
  WorkerCore core{pool};
};

// Together they need two requests, and the link breaks between those.
TEST_F(LettingGo, AReleaseBehindADropIsAnsweredOnlyWhenItsOwnBlocksAreFree) {
  Handle dropped = claim(kMaxBatch);
  const Handle released = claim(1000);
  pool.pass(1s);
  pool.spacing = 1ms;
  core.drop(std::move(dropped));
  bool answered = false;
  core.release(released, 10s, [&](Result<bool> freed) {
    answered = freed.value();
    EXPECT_LE(owned(), kMaxBatch);
    EXPECT_NE(owned(), 1000);
    pool.down[0] = true;
  });
  while (!answered) pool.pass(100us);
  pool.pass(10ms);
  pool.down[0] = false;
  pool.pass(5s);
  EXPECT_EQ(owned(), 0);
}

// A store that is still on its way over a slow link when its call times out.
class LateStore : public LettingGo {
 protected:
  void SetUp() override {
    LettingGo::SetUp();
    held = claim(2);
    address = raw(held->entries[1].block) * kBlockBytes;
    pool.per_byte = 1us;
  }

  void store_and_time_out() {
    std::optional<Result<>> outcome;
    core.access_raw(address, Source(data), 10ms,
                    [&outcome](Result<> result) { outcome = std::move(result); });
    pool.pass(20ms);
    ASSERT_TRUE(outcome && !outcome->ok());
  }
  // The blocks stay as they are for as long as the store may land, and leave after that.
  void expect_them_to_leave_after_the_store() {
    const auto blocks_word = [this] { return pool.rigs[0].word(address / kBlockBytes).bits(); };
    const uint64_t word = blocks_word();
    pool.pass(150ms);
    EXPECT_EQ(blocks_word(), word);
    pool.pass(1s);
    EXPECT_NE(blocks_word(), word);
  }

  const Bytes data = Bytes(256 << 10, std::byte{7});
  Handle held;
  uint64_t address = 0;
};

TEST_F(LateStore, HoldsUpARelease) {
  store_and_time_out();
  core.release(held, 10s, [](Result<bool> freed) { EXPECT_TRUE(freed.value()); });
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpAReleaseOfMany) {
  store_and_time_out();
  core.release_many(std::array{held.get()}, 10s, [](Result<uint64_t> freed) { EXPECT_EQ(freed.value(), 1); });
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpAReleaseOfItsBlockAlone) {
  store_and_time_out();
  core.release_part(held, std::array{address / kBlockBytes}, 10s,
                    [](Result<BlockCount> freed) { EXPECT_EQ(freed.value(), 1); });
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpTheReleaseOfAJoinedClaim) {
  store_and_time_out();
  core.drop(std::move(core.join(std::array{held.get()}).value()));
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpAGive) {
  store_and_time_out();
  core.extents().give(held, 0, "tag", 60s, 10s, [](const Result<>& given) { EXPECT_TRUE(given.ok()); });
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpADrop) {
  store_and_time_out();
  core.drop(std::move(held));
  expect_them_to_leave_after_the_store();
}

// A reserve takes such a claim's blocks back without its holding.
TEST_F(LateStore, HoldsUpADropIntoAReserve) {
  const Task<> agent = keep_beating(pool, 0);
  pool.pass(1ms);
  core.refill().open(8, true, 1s, [](const Result<>&) {});
  pool.pass(100ms);
  held = core.take(1);
  ASSERT_TRUE(held);
  address = raw(held->entries[0].block) * kBlockBytes;
  store_and_time_out();
  core.drop(std::move(held));
  expect_them_to_leave_after_the_store();
}

TEST_F(LateStore, HoldsUpNoOtherClaim) {
  const Handle other = claim(1);
  store_and_time_out();
  core.release(other, 10ms, [](const Result<bool>& freed) { EXPECT_TRUE(freed.ok()); });
  pool.pass(20ms);
}

TEST_F(LateStore, IsSentAgainOverANewLinkWhileItsCallLasts) {
  std::optional<Result<>> outcome;
  core.access_raw(address, Source(data), 10s, [&outcome](Result<> result) { outcome = std::move(result); });
  pool.pass(20ms);
  pool.reset_links();
  pool.pass(1s);
  EXPECT_TRUE(outcome && outcome->ok());
}

// Two blocks side by side, of another worker of the same host.
class StoreToASibling : public LateStore {
 protected:
  static constexpr uint32_t kFirst = kBlocks - 2;

  void SetUp() override {
    LateStore::SetUp();
    const Identity& me = held->tenancy->session.identity();
    sibling =
        rig().join(rig().connect({.incarnation = me.incarnation, .head = me.head, .role = Role::kAgent}), 1);
    ASSERT_EQ(rig().claim(sibling, kFirst, 2), Status::kOk);
    address = (kFirst + 1) * kBlockBytes - 100;
  }
  device::Rig& rig() { return pool.rigs[0]; }
  Bytes stored() { return copy_of(sibling.load(Address{address}, data.size()).payload()); }

  device::Client sibling;
};

TEST_F(StoreToASibling, DoesNotLandInTheBlocksNextClaim) {
  store_and_time_out();
  ASSERT_EQ(rig().release(sibling, kFirst, 2), Status::kOk);
  ASSERT_EQ(rig().claim(sibling, kFirst, 2), Status::kOk);
  pool.pass(1s);
  EXPECT_TRUE(stored() == Bytes(data.size()));
}

TEST_F(StoreToASibling, DoesNotLandInTheNextClaimOfABlockThatItFoundFree) {
  ASSERT_EQ(rig().release(sibling, kFirst, 2), Status::kOk);
  core.access_raw(address, Source(data), 10ms, [](const Result<>& result) { EXPECT_FALSE(result.ok()); });
  pool.pass(20ms);
  ASSERT_EQ(rig().claim(sibling, kFirst, 2), Status::kOk);
  pool.pass(1s);
  EXPECT_TRUE(stored() == Bytes(data.size()));
}

TEST_F(StoreToASibling, IsRejected) {
  std::optional<Result<>> outcome;
  core.access_raw(address, Source(data), 60s, [&outcome](Result<> result) { outcome = std::move(result); });
  pool.pass(1s);
  EXPECT_TRUE(outcome && !outcome->ok() && outcome->error().failure() == Failure::kNotOwner);
  EXPECT_TRUE(stored() == Bytes(data.size()));
}

TEST_F(StoreToASibling, ByPermitOutlastsAnOutageAndABrokenLink) {
  const auto permit = [this](uint32_t block) {
    return Permit{block, rig().word(block).bits(), held->tenancy->session.era()};
  };
  const std::array runs{PermitRun{permit(kFirst), kBlockBytes - 100, 100},
                        PermitRun{permit(kFirst + 1), 0, data.size() - 100}};
  std::optional<Result<>> outcome;
  pool.down[0] = true;
  core.access_permitted(runs, Source(data), 60s,
                        [&outcome](Result<> result) { outcome = std::move(result); });
  pool.pass(10s);
  pool.down[0] = false;
  while (!outcome && stored().front() == std::byte()) pool.pass(1ms);
  pool.reset_links();
  pool.pass(1s);
  EXPECT_TRUE(outcome && outcome->ok());
  EXPECT_TRUE(stored() == data);
}

TEST_F(StoreToASibling, IsRejectedWholeIfOneOfItsBlocksIsFree) {
  ASSERT_EQ(rig().release(sibling, kFirst + 1), Status::kOk);
  std::optional<Result<>> outcome;
  core.access_raw(address, Source(data), 60s, [&outcome](Result<> result) { outcome = std::move(result); });
  pool.pass(1s);
  EXPECT_TRUE(outcome && outcome->error().failure() == Failure::kNotOwner);
  EXPECT_EQ(read_as<uint64_t>(sibling.load(Address{address}, 8).payload()), 0);
}

TEST_F(LettingGo, ADroppedClaimsPermitFailsAndItsBlockIsFreeByThen) {
  Handle dropped = claim(1);
  const auto [block, word] = dropped->entries[0];
  const std::array runs{PermitRun{{raw(block), word.bits(), dropped->tenancy->session.era()}, 0, 1}};
  core.drop(std::move(dropped));
  const std::array byte{std::byte{7}};
  std::optional<Failure> failure;
  core.access_permitted(runs, Source(byte), 1s, [&](const Result<>& result) {
    if (!result.ok()) failure = result.error().failure();
    EXPECT_EQ(owned(), 0);
  });
  pool.pass(1s);
  EXPECT_EQ(failure, Failure::kNotOwner);
}

}  // namespace
}  // namespace tenure::worker
