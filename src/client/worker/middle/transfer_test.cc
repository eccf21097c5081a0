#include "client/worker/middle/transfer.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "client/worker/worker_core.h"

namespace tenure::worker {
namespace {

class Transfers : public testing::Test {
 protected:
  void SetUp() override {
    core.update(grant_on_new_devices(pool, 1, kSegmentBlocks));
    core.claim({8}, 1s, [this](Result<Handle> result) { claim = std::move(result.value()); });
    pool.pass(10ms);
    access(0, Source(page), 1s);
    pool.pass(10ms);
    ASSERT_EQ(std::exchange(succeeded, 0), 1);
  }

  Cancel access(uint64_t offset, Buffer buffer, Duration timeout) {
    return core.access(claim, offset, std::move(buffer), timeout, counting());
  }
  Done<> counting() {
    return [this](const Result<>& result) { ++(result.ok() ? succeeded : failed); };
  }
  PermitRun run(size_t index, uint64_t offset, uint64_t length) const {
    const TableEntry& entry = claim->entries[index];
    return {{raw(entry.block), entry.word.bits(), claim->tenancy->session.era()}, offset, length};
  }
  uint64_t requests() const { return claim->tenancy->session.bulk().requests_sent(); }

  control::TestPool pool;
  Bytes page = Bytes(256 << 10, std::byte{7});
  size_t succeeded = 0;
  size_t failed = 0;
  WorkerCore core{pool};
  Handle claim;
};

TEST_F(Transfers, WritesThatTimeOutInAnOutageLeaveOneRequestForEachRedial) {
  pool.down[0] = true;
  std::vector<Cancel> writes;
  for (int count = 0; count < 2000; ++count) {
    writes.push_back(access(0, Source(page), 1ms));
    pool.pass(10ms);
  }
  EXPECT_EQ(failed, 2000);
  EXPECT_LE(std::ranges::count(writes, false, &Cancel::expired), 40);
  const uint64_t before = requests();
  pool.pass(30s);
  EXPECT_LE(requests() - before, 10);

  bool released = false;
  core.release(claim, 60s, [&released](Result<bool> result) { released = result.value(); });
  pool.down[0] = false;
  pool.pass(5s);
  EXPECT_TRUE(released);
  EXPECT_TRUE(std::ranges::all_of(writes, &Cancel::expired));
}

// A device finds a twin only on a channel that both copies have used, and this one sent only a release.
TEST_F(Transfers, AClaimThatATwinReleasedIsFenced) {
  device::Rig& rig = pool.rigs[0];
  DeviceSession& session = claim->tenancy->session;
  const device::Client twin = rig.connect(session.identity());
  ASSERT_EQ(rig.release(twin, raw(claim->entries[0].block)), Status::kOk);
  const uint64_t claims_requests = session.claims().requests_sent();
  pool.loses_reply = [&, is_found = false]() mutable {
    if (is_found || session.claims().requests_sent() == claims_requests) return false;
    rig.fence(twin, FenceCause::kCopied);
    return is_found = true;
  };
  std::optional<Failure> failure;
  core.access(claim, 0, Target(page), 10s,
              [&](const Result<>& result) { failure = result.error().failure(); });
  pool.pass(5s);
  EXPECT_EQ(failure, Failure::kFenced);
}

TEST_F(Transfers, WritesThatOutlastAnOutageLandInTheOrderOfTheirCalls) {
  pool.down[0] = true;
  std::vector<Bytes> pages;
  for (int count = 0; count < 100; ++count) pages.emplace_back(page.size(), static_cast<std::byte>(count));
  for (const Bytes& each : pages) access(0, Source(each), 60s);
  access(0, Target(page), 60s);
  pool.pass(10s);
  pool.down[0] = false;
  pool.pass(5s);
  EXPECT_EQ(succeeded, 101);
  EXPECT_EQ(page, pages.back());
}

TEST_F(Transfers, AWriteThatIsCutOffMidwayLandsWhole) {
  Bytes written(8 * kBlockBytes);
  for (std::byte& each : written) each = static_cast<std::byte>(pool.random() >> 56);
  access(0, Source(written), 10s);
  pool.pass(3 * pool.round_trip + 1us);
  pool.reset_links();
  pool.pass(1s);
  Bytes read(written.size());
  access(0, Target(read), 10s);
  pool.pass(2 * pool.round_trip + 1us);
  pool.reset_links();
  pool.pass(1s);
  EXPECT_EQ(succeeded, 2);
  EXPECT_TRUE(read == written);
}

TEST_F(Transfers, ARefusalForMemoryWaitsUntilNoPieceOnABrokenLinkCanLand) {
  pool.rigs[0].device->set_memory_budget(page.size());
  claim->tenancy->session.set_mine(claim->entries[1].block, false);  // as if the permit were a sibling's
  const Bytes value(4 * page.size());
  std::optional<std::string> reason;
  core.access_permitted(std::array{run(1, 0, value.size())}, Source(value), 60s,
                        [&](const Result<>& result) { reason = Unavailable(result.error()).reason(); });
  pool.loses_reply = [this, replies = 0]() mutable { return pool.down[0] = ++replies == 2; };
  pool.pass(10ms);
  pool.reset_links();
  pool.pass(1s);
  EXPECT_EQ(reason, std::nullopt);
  pool.down[0] = false;
  pool.pass(10s);
  EXPECT_EQ(reason, "memory");
}

TEST_F(Transfers, ManySmallRunsShareOneRoundTrip) {
  std::vector<PermitRun> runs;
  for (size_t index = 0; index < 64; ++index) runs.push_back(run(index % 8, index * 4096, 4096));
  core.access_permitted(runs, Source(page), 1s, counting());
  pool.pass(pool.round_trip + 1us);
  EXPECT_EQ(succeeded, 1);
}

TEST_F(Transfers, ManyAccessesShareOneRoundTrip) {
  std::vector<Access> accesses;
  for (size_t index = 0; index < 1000; ++index)
    accesses.push_back({claim.get(), index * 4096, Source(page).first(4096)});
  core.access_many(accesses, 1s, [this](Result<std::vector<Result<>>> results) {
    succeeded = std::ranges::count(results.value(), true, &Result<>::ok);
  });
  pool.pass(pool.round_trip + 1us);
  EXPECT_EQ(succeeded, 1000);
}

TEST_F(Transfers, OnlyAPatientCallOutlastsItsTimeoutAndOnlyWhileDataMoves) {
  pool.round_trip = 10ms;
  Bytes all(8 * kBlockBytes);
  std::vector<PermitRun> runs;
  for (size_t index = 0; index < 8; ++index) runs.push_back(run(index, 0, kBlockBytes));
  const auto succeeds = [&](bool patient) {
    core.access_permitted(runs, Target(all), 25ms, counting(), patient);
    pool.pass(200ms);
    EXPECT_EQ(succeeded + std::exchange(failed, 0), 1);
    return std::exchange(succeeded, 0) == 1;
  };
  EXPECT_FALSE(succeeds(false));
  EXPECT_TRUE(succeeds(true));
  pool.down[0] = true;
  EXPECT_FALSE(succeeds(true));
}

// A worker with a block on each of two devices.
class Permits : public testing::Test {
 protected:
  void SetUp() override {
    grant = grant_on_new_devices(pool, 2, kSegmentBlocks);
    core.update(grant);
    for (int count = 0; count < 2; ++count) {
      core.claim({kSegmentBlocks}, 10s, [this](Result<Handle> result) {
        const DeviceSession& session = result.value()->tenancy->session;
        const TableEntry& entry = result.value()->entries[0];
        runs.push_back({{session.pool_block(entry.block), entry.word.bits(), session.era()}, 0, 2});
      });
      pool.pass(100ms);
    }
    ASSERT_EQ(runs.size(), 2);
  }
  std::optional<Failure> access(const Buffer& buffer) {
    std::optional<Result<>> result;
    core.access_permitted(runs, buffer, 1s, [&result](Result<> outcome) { result = std::move(outcome); });
    pool.pass(100ms);
    return result.value().ok()
               ? std::nullopt
               : std::optional(
                     result.value().error().failure());  // NOLINT(bugprone-unchecked-optional-access)
  }

  control::TestPool pool;
  Grant grant;
  std::vector<PermitRun> runs;
  std::string text = "abcdef";
  WorkerCore core{pool};
};

TEST_F(Permits, RunsMayAlternateBetweenDevices) {
  runs.push_back({runs[0].permit, 2, 2});
  EXPECT_EQ(access(std::as_bytes(std::span(text))), std::nullopt);
  std::swap(runs[0], runs[1]);
  EXPECT_EQ(access(std::as_writable_bytes(std::span(text))), std::nullopt);
  EXPECT_EQ(text, "cdabef");
}

TEST_F(Permits, ARefusalForMemoryHidesNoOtherDevicesTimeout) {
  pool.rigs[runs[0].permit.block / kSegmentBlocks].device->set_memory_budget(1);
  pool.down[runs[1].permit.block / kSegmentBlocks] = true;
  for (PermitRun& run : runs) run.length = 256 << 10;
  const Bytes value(512 << 10);
  std::optional<std::string> reason;
  core.access_permitted(runs, Source(value), 1s,
                        [&](const Result<>& result) { reason = Unavailable(result.error()).reason(); });
  pool.pass(2s);
  EXPECT_NE(reason.value_or("memory"), "memory");
}

TEST_F(Permits, OneOfAnotherEraSaysWhoIsOutOfDate) {
  const Permit own = runs[0].permit;
  const Identity& me = grant.devices[own.block / kSegmentBlocks]
                           .credential->identity;  // NOLINT(bugprone-unchecked-optional-access)
  const auto failure_of = [&](uint64_t word, uint64_t era) {
    runs = {{{own.block, word, era}, 0, text.size()}};
    return access(std::as_bytes(std::span(text)));
  };
  EXPECT_EQ(failure_of(own.word, raw(me.device) ^ (raw(me.incarnation) - 1)), Failure::kFenced);
  EXPECT_EQ(failure_of(own.word, ~own.era), Failure::kFenced);
  EXPECT_EQ(failure_of(own.word, raw(me.device) ^ (raw(me.incarnation) + 1)), Failure::kUnavailable);
  const Word foreign(Owner::holder(Head{1}, me.incarnation, me.slot), 1);
  EXPECT_EQ(failure_of(foreign.bits(), ~own.era), Failure::kNotOwner);
}

}  // namespace
}  // namespace tenure::worker
