#include "client/worker/worker_core.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

class Outage : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 32 * kSegmentBlocks;

  void join(size_t devices) { core.update(grant_on_new_devices(pool, devices, kBlocks)); }
  Cancel claim(Duration timeout) {
    return core.claim({1}, timeout, [this](const Result<Handle>& result) { granted += result.ok() ? 1 : 0; });
  }

  control::TestPool pool;
  size_t granted = 0;
  WorkerCore core{pool};
};

TEST_F(Outage, ClaimsThatTimedOutDoNotPileUpAndAPatientOneIsStillGranted) {
  join(1);
  pool.down[0] = true;
  for (int count = 0; count < 20'000; ++count) {
    claim(50us);
    pool.pass(100us);
  }
  EXPECT_LT(core.calls_in_progress(), 5000);
  claim(10s);
  pool.down[0] = false;
  pool.pass(2s);
  EXPECT_EQ(granted, 1);
  EXPECT_EQ(pool.rigs[0].header().free, kBlocks - 1);
}

TEST_F(Outage, ALoadWaitsToHearOfADeviceThatWasAdded) {
  const Grant grant = grant_on_new_devices(pool, 2, kBlocks);
  core.update({.devices = {grant.devices[0]}});
  device::Rig& added = pool.rigs[1];
  ASSERT_EQ(added.claim(added.connect(grant.devices[1].credential.value_or(Credential()).identity), 0),
            Status::kOk);
  std::array<std::byte, 8> bytes{};
  std::vector<bool> loaded;
  for (const uint64_t address : {kBlocks * kBlockBytes, 2 * kBlocks * kBlockBytes - 4}) {
    core.access_raw(address, Target(bytes), 10s,
                    [&](const Result<>& result) { loaded.push_back(result.ok()); });
  }
  pool.pass(500ms);
  core.update(grant);
  pool.pass(1s);
  EXPECT_EQ(loaded, (std::vector{true, false}));
}

TEST_F(Outage, AClaimThatIsStuckOnOneDeviceKeepsNoLaterOnesInMemory) {
  join(2);
  pool.down[0] = true;
  claim(10s);
  pool.pass(200ms);
  const Cancel later = claim(10s);
  pool.pass(200ms);
  EXPECT_EQ(granted, 2);
  EXPECT_TRUE(later.expired());
}

TEST_F(Outage, ClaimsThatEndedBehindAPatientOneKeepNoMemory) {
  join(1);
  core.claim({kBlocks}, 1s, [](const Result<Handle>&) {});
  pool.pass(10ms);
  for (const bool down : {false, true}) {
    pool.down[0] = down;
    const auto wait_for = [this](Duration timeout) {
      return core.claim({.wait = true}, timeout, [](const Result<Handle>&) {});
    };
    const Cancel patient = wait_for(60s);
    std::vector<Cancel> hasty;
    for (; hasty.size() < 100'000; pool.pass(50us)) hasty.push_back(wait_for(1ms));
    EXPECT_FALSE(patient.expired());
    EXPECT_GT(std::ranges::count_if(hasty, &Cancel::expired), 95'000) << down;
  }
}

TEST(DeviceSession, ARequestThatTheDeviceCallsMalformedIsSentOnce) {
  control::TestPool pool;
  const Credential credential{pool.add(kSegmentBlocks).worker(0).identity()};
  // The ticket is for a larger device, so the table is not where the session expects it.
  DeviceSession session(pool, {pool.sites[0].endpoint, 0, 64 * kSegmentBlocks, credential});
  Entries entries(2);
  const auto change = [&]() -> Task<std::vector<Miss>> {
    co_return co_await session.pass(entries, session.owner());
  };
  const Range nothing{session.layout().table.at(0), 0};
  Task<std::vector<Miss>> changing = change();
  Task<std::optional<Reply>> reading = session.read(std::span(&nothing, 1));
  pool.pass(10ms);
  ASSERT_FALSE(changing.running() || reading.running());
  EXPECT_EQ(std::ranges::count(changing.result(), Status::kBadRequest, &Miss::status), 2);
  EXPECT_FALSE(reading.result());
  EXPECT_FALSE(session.lost());
  EXPECT_EQ(session.claims().requests_sent(), 2);
}

TEST(Accept, ThatIsCancelledAtAnyStepReturnsTheClaimOrPutsItBack) {
  control::TestPool pool;
  device::Rig& rig = pool.add(kSegmentBlocks);
  WorkerCore core(pool);
  Grant grant;
  grant.devices.push_back({pool.sites[0].endpoint, 0, kSegmentBlocks, Credential{rig.worker(0).identity()}});
  core.update(grant);
  Handle handle;
  const auto keep = [&handle](Result<Handle> result) { handle = result.ok() ? result.value() : nullptr; };

  core.claim({3}, 1s, keep);
  pool.pass(10ms);
  unsigned cut_short = 0;
  constexpr unsigned kSteps = 20;
  for (unsigned step = 0; step < kSteps; ++step) {
    core.extents().give(std::exchange(handle, nullptr), 0, "tag", 60s, 1s, [](const Result<>&) {});
    pool.pass(10ms);
    const Cancel accepting = core.extents().accept("tag", 3, 1s, keep);
    pool.pass(step * control::TestPool::kRoundTrip / 2);
    if (const auto call = accepting.lock()) call->cancel();
    if (!handle) {
      ++cut_short;
      core.extents().accept("tag", 3, 1s, keep);
    }
    pool.pass(10ms);
    ASSERT_TRUE(handle) << step;
    EXPECT_EQ(handle->entries.size(), 3);
  }
  EXPECT_GT(cut_short, 0);
  EXPECT_LT(cut_short, kSteps);
}

TEST_F(Outage, CallsThatACloseCutsShortOrThatFollowItAreUnavailableAndNotFenced) {
  join(1);
  std::vector<Handle> held;
  for (int count = 0; count < 2; ++count) {
    core.claim({1}, 1s, [&held](Result<Handle> result) { held.push_back(std::move(result.value())); });
  }
  pool.pass(10ms);
  pool.down[0] = true;
  std::vector<Failure> failures;
  const auto keep = [&failures](const Result<>& result) { failures.push_back(result.error().failure()); };
  std::array<std::byte, 8> bytes{};
  core.access(held[0], 0, Target(bytes), 10s, keep);
  core.access_raw(0, Target(bytes), 10s, keep);
  core.extents().give(held[1], 0, "tag", 60s, 10s, keep);
  core.close(1ms, [](const Result<>&) {});
  core.extents().give(held[0], 0, "tag", 60s, 10s, keep);
  pool.pass(10ms);
  core.extents().give(held[0], 0, "tag", 60s, 10s, keep);
  EXPECT_EQ(failures, std::vector(5, Failure::kUnavailable));
}

TEST_F(Outage, AJoinedClaimIsGivenOnlyOnceTheWritesOfItsPartsHaveEnded) {
  join(1);
  std::vector<Handle> parts;
  for (int count = 0; count < 2; ++count) {
    core.claim({16}, 1s, [&parts](Result<Handle> result) { parts.push_back(std::move(result.value())); });
  }
  pool.pass(10ms);
  const Bytes bytes(16 * kBlockBytes, std::byte{7});
  std::vector<std::string> ends;
  const auto note = [&ends](const char* call) {
    return [&ends, call](const Result<>& result) { ends.emplace_back(result.ok() ? call : "failure"); };
  };
  core.access(parts.at(1), 0, Source(bytes), 10s, note("write"));
  const Handle joined = core.join(std::array{parts[0].get(), parts[1].get()}).value();
  core.extents().give(joined, 0, "tag", 60s, 10s, note("give"));
  pool.pass(1s);
  EXPECT_EQ(ends, (std::vector<std::string>{"write", "give"}));
}

// A worker whose larger device has left the pool while it held a block there.
class RemovedDevice : public testing::Test {
 protected:
  void SetUp() override {
    Grant grant = grant_on_new_devices(pool, 1, 2 * kSegmentBlocks);
    core.update(grant);
    core.claim({1}, 1s, [this](Result<Handle> result) {
      const Holding& held = *result.value();
      permit = {raw(held.entries[0].block), held.entries[0].word.bits(), held.tenancy->session.era()};
    });
    pool.pass(10ms);
    const Credential credential{pool.add(kSegmentBlocks).worker(0).identity()};
    grant.devices.push_back({pool.sites[1].endpoint, 2 * kSegmentBlocks, kSegmentBlocks, credential});
    grant.devices[0] = {.blocks = 2 * kSegmentBlocks, .removed = true};
    core.update(grant);
  }
  auto keep_error() {
    return [this](const auto& result) { error = result.error(); };
  }

  control::TestPool pool;
  Permit permit;
  std::array<std::byte, 8> bytes{};
  Error error = interrupted();
  WorkerCore core{pool};
};

TEST_F(RemovedDevice, APermitForItIsNotWorthTryingAgain) {
  core.access_permitted(std::array{PermitRun{permit, 0, bytes.size()}}, Target(bytes), 1s, keep_error());
  EXPECT_EQ(error.failure(), Failure::kFenced);
}

TEST_F(RemovedDevice, ARawAccessSaysThatItIsGone) {
  core.access_raw(0, Target(bytes), 1s, keep_error());
  EXPECT_EQ(error.what(), explain(Status::kRemoved));
}

TEST_F(RemovedDevice, AClaimThatOnlyItCouldHoldDoesNotWait) {
  core.claim({.blocks = kSegmentBlocks + 1, .wait = true}, 10s, keep_error());
  pool.pass(10ms);
  EXPECT_EQ(error.failure(), Failure::kFull);
}

}  // namespace
}  // namespace tenure::worker
