#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "client/worker/worker_core.h"

namespace tenure::worker {
namespace {

class Batching : public testing::Test {
 protected:
  static constexpr BlockCount kBlocks = 64 * kSegmentBlocks;
  static constexpr Duration kTrip = control::TestPool::kRoundTrip;

  // It leaves candidates at hand on device 0.
  void join(size_t devices = 1) {
    core.update(grant_on_new_devices(pool, devices, kBlocks));
    for (int round = 0; round < 4; ++round) {
      claim(8);
      pool.pass(10ms);
    }
  }
  void claim(size_t count = 1) {
    while (count-- > 0) {
      core.claim({}, 60s, [this](Result<Handle> result) { held.push_back(std::move(result.value())); });
    }
  }
  void release_last(Duration timeout = 60s) {
    core.release(held.back(), timeout,
                 [this](Result<bool> freed) { released += freed.ok() && freed.value(); });
    held.pop_back();
  }
  BlockCount owned(size_t device = 0) { return kBlocks - pool.rigs[device].header().free; }
  Traffic traffic() const { return core.router().traffic(); }

  control::TestPool pool;
  std::vector<Handle> held;
  size_t released = 0;
  WorkerCore core{pool};
};

TEST_F(Batching, OneTurnsClaimsAndReleasesShareARequest) {
  join();
  const size_t before = held.size();
  const uint64_t requests = traffic().requests;
  for (int count = 0; count < 3; ++count) release_last();
  claim(2);
  pool.pass(kTrip + 1us);
  EXPECT_EQ(released, 3);
  EXPECT_EQ(held.size(), before - 1);
  EXPECT_EQ(owned(), before - 1);
  EXPECT_EQ(traffic().requests, requests + 1);
}

TEST_F(Batching, AReleaseThatNobodyWaitsForTravelsWithTheNextRequestOrLeavesSoon) {
  join();
  const size_t before = held.size();
  const uint64_t requests = traffic().requests;
  core.drop(held[0]);
  pool.pass(1ms);
  EXPECT_EQ(traffic().requests, requests);
  EXPECT_GT(core.calls_in_progress(), 0);
  claim();
  pool.pass(kTrip + 1us);
  EXPECT_EQ(owned(), before);
  EXPECT_EQ(traffic().requests, requests + 1);

  core.drop(held[1]);
  pool.pass(WorkerCore::kHold + kTrip + 1us);
  EXPECT_EQ(owned(), before - 1);
}

TEST_F(Batching, EachOfManyClaimsHasItsOwnOutcome) {
  join();
  Outcomes outcomes;
  const std::vector<ClaimRequest> requests{{1}, {kBlocks}, {17, true}};
  core.claim_many(requests, 1s, [&](Result<Outcomes> all) { outcomes = std::move(all.value()); });
  pool.pass(1s);
  ASSERT_EQ(outcomes.size(), 3);
  EXPECT_EQ(outcomes[1].error().failure(), Failure::kFull);
  EXPECT_EQ(owned(), held.size() + 18);

  Holding* const first = outcomes[0].value().get();
  uint64_t freed = 0;
  core.release_many(std::array<Holding*, 4>{first, nullptr, outcomes[2].value().get(), first}, 1s,
                    [&](Result<uint64_t> count) { freed = count.value(); });
  pool.pass(kTrip + 1us);
  EXPECT_EQ(freed, 2);
  EXPECT_EQ(owned(), held.size());
}

TEST_F(Batching, ReleasesForASilentDeviceAreNotResentAndDoNotDelayClaimsAfterwards) {
  join();
  claim(10'000);
  pool.pass(1s);
  pool.down[0] = true;
  const uint64_t cases = traffic().cases.sent;
  while (!held.empty()) {
    release_last(1s);
    pool.pass(2ms);
  }
  EXPECT_LT(traffic().cases.sent - cases, 300 * 21);  // a small batch for each try at a link
  EXPECT_LT(core.calls_in_progress(), 5);

  pool.down[0] = false;
  const BlockCount backlog = owned();
  while (owned() == backlog) pool.pass(kTrip);
  claim();
  pool.pass(5 * kTrip);
  EXPECT_EQ(held.size(), 1);
  EXPECT_GT(owned(), 8000);
  pool.pass(100ms);
  EXPECT_EQ(owned(), 1);
}

TEST_F(Batching, AClaimLeavesASilentDeviceAfterAFewOfItsRoundTrips) {
  join(2);
  const size_t before = held.size();
  pool.down[0] = true;
  claim();
  pool.pass(6ms);
  EXPECT_EQ(held.size(), before + 1);
  EXPECT_EQ(owned(1), 1);
  pool.down[0] = false;
  pool.pass(3s);
  EXPECT_EQ(owned(0), before);
}

TEST_F(Batching, AClaimThatMustSearchLeavesASilentDeviceAsSoon) {
  join(2);
  pool.down[0] = true;
  core.claim({700}, 1s, [this](Result<Handle> result) { held.push_back(result.value()); });
  pool.pass(6ms);
  EXPECT_EQ(owned(1), 700);
}

TEST_F(Batching, ADeviceThatIsOnlyLateStillGrantsWhatTheOthersRefuse) {
  join(2);
  for (const BlockCount blocks : {kBlocks, BlockCount{1}}) {
    core.claim({blocks}, 1s, [this](Result<Handle> result) { held.push_back(result.value()); });
    pool.pass(1s);
  }
  ASSERT_EQ(owned(1), kBlocks);
  const BlockCount before = owned(0);
  pool.round_trip = 10ms;
  claim();
  core.claim({700}, 1s, [this](Result<Handle> result) { held.push_back(result.value()); });
  pool.pass(1ms);
  pool.round_trip = kTrip;
  pool.pass(1s);
  EXPECT_EQ(owned(0), before + 701);
}

TEST_F(Batching, HandlesKeepTheirBlocksWhileSlabsComeAndGo) {
  join();
  claim(20'000);
  pool.pass(1s);
  const Handle kept = held[10'000];
  const Block block = kept->entries[0].block;
  while (!held.empty()) release_last();
  core.ledger().trim();
  claim(5000);
  pool.pass(1s);
  EXPECT_EQ(kept->entries[0].block, block);
  std::set<uint64_t> ids{kept->id};
  for (const Handle& handle : core.ledger().handles()) ids.insert(handle->id);
  EXPECT_EQ(ids.size(), 5001);
  EXPECT_EQ(owned(), 5000);
}

}  // namespace
}  // namespace tenure::worker
