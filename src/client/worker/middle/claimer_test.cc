#include "client/worker/middle/claimer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

constexpr BlockCount kBlocks = 32 * kSegmentBlocks;
constexpr Duration kRoundTrip = control::TestPool::kRoundTrip;

// What a claim came to, and when.
struct Outcome {
  bool granted() const { return result && result->ok(); }
  std::string refusal() const { return result && !result->ok() ? Refused(result->error()).reason() : ""; }
  WonBlocks& won() { return result.value().value(); }  // NOLINT(bugprone-unchecked-optional-access)

  std::optional<Result<WonBlocks>> result;
  Duration took{};
};

class TestWorker {
 public:
  TestWorker(control::TestPool& pool, uint16_t head) : pool_(pool), core_(pool) {
    Grant grant;
    grant.head = Head{head};
    for (size_t device = 0; device < pool.rigs.size(); ++device) {
      const BlockCount blocks = pool.sites[device].blocks;
      const Credential credential{pool.rigs[device].worker(head).identity()};
      grant.devices.push_back({pool.sites[device].endpoint, device * blocks, blocks, credential});
    }
    core_.update(grant);
  }

  Outcome& begin(ClaimRequest request, Duration timeout = 10s) {
    Outcome& outcome = outcomes_.emplace_back();
    claim_blocks(core_, request, timeout, [&outcome, this, began = pool_.now()](Result<WonBlocks> result) {
      outcome = {std::move(result), pool_.now() - began};
    });
    return outcome;
  }
  Outcome& claim(BlockCount blocks, bool contiguous = false) {
    Outcome& outcome = begin({blocks, contiguous});
    while (!outcome.result) pool_.pass(kRoundTrip);
    return outcome;
  }
  Task<> release(Entries entries, size_t device = 0) {
    return give_back(*core_.router().tenancy(device), std::move(entries));
  }
  Search& placement() { return core_.router().tenancy(0)->search; }
  Traffic traffic() const { return core_.router().traffic(); }

 private:
  control::TestPool& pool_;
  std::deque<Outcome> outcomes_;
  WorkerCore core_;
};

// The first parameter is how many round trips to a slow device the claims make before they time out.
class AbandonedClaims : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(AbandonedClaims, DoNotMakeAnEmptyPoolRefuseTheNext) {
  const auto [round_trips, contiguous] = GetParam();
  control::TestPool pool;
  pool.add(kBlocks);
  TestWorker worker(pool, 0);
  pool.run(worker.release(worker.claim(1).won().entries));
  pool.round_trip = 20ms;
  std::vector<Outcome*> outcomes;
  while (outcomes.size() < 40)
    outcomes.push_back(&worker.begin({1024, contiguous}, round_trips * 20ms + 1ms));
  pool.pass(round_trips * 20ms + 2ms);
  std::vector<Task<>> releases;
  for (Outcome* outcome : outcomes) {
    if (outcome->granted()) releases.push_back(worker.release(outcome->won().entries));
  }
  Outcome& last = worker.begin({1024, contiguous});
  pool.pass(3s);
  EXPECT_TRUE(last.granted()) << last.refusal();
}

INSTANTIATE_TEST_SUITE_P(Steps, AbandonedClaims, testing::Combine(testing::Range(0, 4), testing::Bool()));

std::vector<PoolBlock> blocks_of(Outcome& outcome) {
  std::vector<PoolBlock> blocks;
  for (const TableEntry& entry : outcome.won().entries) blocks.push_back(raw(entry.block));
  std::ranges::sort(blocks);
  return blocks;
}

// A device that one worker holds whole, and another worker.
class FullDevice : public testing::Test {
 protected:
  Task<> release(const std::set<uint32_t>& blocks) {
    Entries entries;
    std::ranges::copy_if(held, std::back_inserter(entries),
                         [&](auto& entry) { return blocks.contains(raw(entry.block)); });
    return holder.release(std::move(entries));
  }
  void release_range(uint32_t first, uint32_t end) {
    std::set<uint32_t> blocks;
    while (first < end) blocks.insert(first++);
    pool.run(release(blocks));
  }
  // For the other worker's claim of 4 blocks, which has lost a race on another device.
  size_t found_when_outraced() {
    Entries found;
    const auto find = [&]() -> Task<std::optional<Failure>> {
      const auto wanted = [] { return true; };
      Need need{.blocks = 4, .since = pool.now(), .outraced = true};
      Search::Gather finding = other.placement().find(need, found, wanted);
      co_return co_await finding;
    };
    return pool.run(find()) ? 0 : found.size();
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(kBlocks);
  TestWorker holder{pool, 0};
  TestWorker other{pool, 1};
  Entries held = holder.claim(kBlocks).won().entries;
};

TEST_F(FullDevice, RefusesInOneRoundTrip) {
  EXPECT_EQ(holder.claim(1).refusal(), "full");
  EXPECT_EQ(holder.claim(1).took, kRoundTrip);
}

TEST_F(FullDevice, AWorkerThatEvictsGetsWhatItFreedWithoutASearch) {
  EXPECT_EQ(holder.claim(5).refusal(), "full");
  pool.run(release({0, 1, 2, 3, 4}));
  Outcome& again = holder.claim(5);
  EXPECT_TRUE(again.granted());
  EXPECT_EQ(again.took, kRoundTrip);
}

TEST_F(FullDevice, ReleasesThatAnOutageHeldBackAreNoGroundForARefusal) {
  pool.down[0] = true;
  const Task<> releasing = holder.release(held);
  pool.pass(1500ms);
  const Outcome& all = holder.begin({kBlocks});
  pool.down[0] = false;
  pool.pass(3s);
  EXPECT_TRUE(all.granted()) << all.refusal();
}

TEST_F(FullDevice, AClaimThatTheReleaseCannotCoverIsRefused) {
  const Task<> releasing = release({0, 1, 2});
  EXPECT_EQ(holder.claim(5).refusal(), "full");
}

TEST_F(FullDevice, AWorkerIsNotItsOwnRivalEvenWhenItsLooksAreSentAgain) {
  for (uint32_t block = 0; block < 40; ++block) {
    release_range(block, block + 1);
    pool.pass(20ms);
    const Task<> releasing = release({1000 + block});
    const Outcome& both = holder.begin({2});
    if (block % 2 == 0) pool.reset_links();
    pool.pass(20ms);
    ASSERT_TRUE(both.granted()) << block;
  }
}

RC_GTEST_FIXTURE_PROP(FullDevice, AClaimForAllThatIsFreeIsGrantedWhileSomeIsStillBeingReleased, ()) {
  const auto blocks_in = [](uint32_t first, uint32_t end) {
    return rc::gen::container<std::set<uint32_t>>(rc::gen::resize(100, rc::gen::inRange(first, end)));
  };
  const std::set<uint32_t> earlier = *rc::gen::scale(0.05, blocks_in(kBlocks / 2, kBlocks));
  const std::set<uint32_t> now = *rc::gen::nonEmpty(blocks_in(0, kBlocks / 2));
  if (*rc::gen::arbitrary<bool>()) holder.claim(1);
  pool.run(release(earlier));
  const Task<> releasing = release(now);
  RC_ASSERT(holder.claim(earlier.size() + now.size()).granted());
}

// The parameters are whether the claims are runs, and how many other blocks are free.
class AskedBlocks : public FullDevice, public testing::WithParamInterface<std::tuple<bool, uint32_t>> {};

TEST_P(AskedBlocks, AreClaimedAgainOnlyWhenNothingElseIsFree) {
  const auto [contiguous, others] = GetParam();
  EXPECT_EQ(holder.claim(4, contiguous).refusal(), "full");
  release_range(9000, 9000 + others);
  const std::vector<PoolBlock> asked{0, 1, 2, 3};
  holder.placement().avoid(asked, pool.now() + 10s);
  release_range(0, 4);
  for (uint32_t left = others; left > 0; left -= 4) {
    Outcome& next = holder.claim(4, contiguous);
    ASSERT_TRUE(next.granted());
    ASSERT_GE(blocks_of(next).front(), 9000);
  }
  EXPECT_EQ(blocks_of(holder.claim(4, contiguous)), asked);
}

INSTANTIATE_TEST_SUITE_P(Kinds, AskedBlocks, testing::Combine(testing::Bool(), testing::Values(4, 40, 2000)));

TEST_F(FullDevice, WaitingClaimsCostFewRequestsAndAreGrantedOldestFirst) {
  std::vector<Outcome*> waiting;
  while (waiting.size() < 500) {
    waiting.push_back(&other.begin({.blocks = 2, .wait = true}));
    pool.pass(1us);
  }
  pool.pass(100ms);
  const uint64_t before = other.traffic().requests;
  pool.pass(1s);
  EXPECT_LT(other.traffic().requests - before, 100);

  release_range(0, 2);
  pool.pass(60ms);
  EXPECT_TRUE(waiting.front()->granted());
  EXPECT_EQ(std::ranges::count_if(waiting, &Outcome::granted), 1);
  release_range(2, 1000);
  pool.pass(60ms);
  EXPECT_EQ(std::ranges::count_if(waiting, &Outcome::granted), 500);
}

TEST_F(FullDevice, ALargeWaitingClaimHoldsUpNoSmallOneAndIsRefusedAtItsTimeout) {
  const Outcome& large = other.begin({.blocks = 100, .wait = true}, 1s);
  pool.pass(1ms);
  const Outcome& small = other.begin({.blocks = 3, .contiguous = true, .wait = true});
  pool.pass(100ms);
  release_range(0, 3);
  pool.pass(100ms);
  EXPECT_TRUE(small.granted());
  EXPECT_FALSE(large.result);
  pool.pass(1s);
  EXPECT_EQ(large.refusal(), "full");
  EXPECT_EQ(large.took, 1s);
}

TEST_F(FullDevice, AWaitingRunHoldsUpNoScatteredClaimThatFits) {
  const Outcome& run = other.begin({.blocks = 2, .contiguous = true, .wait = true});
  pool.pass(1ms);
  const Outcome& scattered = other.begin({.blocks = 3, .wait = true});
  pool.pass(100ms);
  pool.run(release({0, 2, 4}));
  pool.pass(100ms);
  EXPECT_TRUE(scattered.granted());
  EXPECT_FALSE(run.result);
}

TEST_F(FullDevice, AClaimThatNoDeviceCouldHoldDoesNotWait) {
  const Outcome& huge = other.begin({.blocks = kBlocks + 1, .wait = true});
  pool.pass(10ms);
  EXPECT_EQ(huge.refusal(), "full");
}

TEST(Devices, AScatteredClaimThatFitsOnlyAcrossThemIsRefusedAsFragmented) {
  control::TestPool pool;
  for (int device = 0; device < 3; ++device) pool.add(kBlocks);
  TestWorker worker(pool, 0);
  for (int device = 0; device < 3; ++device) ASSERT_TRUE(worker.claim(kBlocks - 1000).granted());
  EXPECT_EQ(worker.claim(2500).refusal(), "fragmented");
  EXPECT_EQ(worker.claim(3001).refusal(), "full");
  EXPECT_TRUE(worker.claim(1000).granted());
}

TEST(Devices, OneThatRefusesAndThenStallsStillCountsForTheReason) {
  control::TestPool pool;
  for (int device = 0; device < 2; ++device) pool.add(kBlocks);
  TestWorker worker(pool, 0);
  for (int device = 0; device < 2; ++device) ASSERT_TRUE(worker.claim(kBlocks - 1000).granted());
  pool.pass(10ms);
  pool.lag[1] = 300ms;
  const Outcome& spread = worker.begin({.blocks = 1500});
  pool.pass(50ms);
  pool.lag[0] = 1s;
  worker.placement().probe();
  pool.pass(300ms);
  EXPECT_EQ(spread.refusal(), "fragmented");
}

TEST(Devices, AClaimWaitsOutAShortStallOfOneThatHasLongBeenLate) {
  control::TestPool pool;
  for (int device = 0; device < 2; ++device) pool.add(kBlocks);
  TestWorker worker(pool, 0);
  const size_t roomy = 1 - worker.claim(kBlocks).won().tenancy->device;
  ASSERT_TRUE(worker.claim(1).granted());
  pool.lag[roomy] = 300ms;
  for (int claim = 0; claim < 5; ++claim) EXPECT_TRUE(worker.claim(1).granted()) << claim;
  pool.lag[roomy] = 5s;
  const Outcome& unheard = worker.claim(1);
  EXPECT_EQ(unheard.refusal(), "full");
  EXPECT_LT(unheard.took, 1s);
  // Links that break do not begin its silence anew.
  pool.down[roomy] = true;
  for (int claim = 0; claim < 50; ++claim) {
    pool.pass(200ms);
    EXPECT_LT(worker.claim(1).took, 1ms) << claim;
  }
}

TEST(Devices, AClaimGoesFirstToWhereItsWorkerIsEvicting) {
  control::TestPool pool;
  for (int device = 0; device < 3; ++device) pool.add(kSegmentBlocks);
  TestWorker worker(pool, 0);
  std::vector<WonBlocks> held;
  while (held.size() < 3 * kSegmentBlocks / 4) held.push_back(worker.claim(4).won());
  for (size_t device = 0; device < 3; ++device) {
    ASSERT_EQ(worker.claim(4).refusal(), "full");
    pool.pass(20ms);
    WonBlocks& victim = held[device * kSegmentBlocks / 4];
    const Task<> releasing = give_back(*victim.tenancy, victim.entries);
    const Outcome& again = worker.claim(4);
    EXPECT_TRUE(again.granted());
    EXPECT_EQ(again.took, 2 * kRoundTrip);
  }
}

TEST(SmallClaims, LeaveTheHigherSegmentsEmpty) {
  control::TestPool pool;
  pool.add(8 * kBlocks);
  std::deque<TestWorker> workers;
  while (workers.size() < 8) workers.emplace_back(pool, workers.size());
  PoolBlock highest = 0;
  for (size_t count = 0; count < 4 * kBlocks / 32; ++count) {
    highest = std::max(highest, blocks_of(workers[count % workers.size()].claim(32)).back());
  }
  EXPECT_LT(highest, 5 * kBlocks);
}

// From the same 16 places, 256 runs would take at least 16 rounds of three round trips.
TEST(Runs, ThatManyWorkersAskForAtOnceTakeFewRoundTrips) {
  control::TestPool pool;
  pool.add(32 * kBlocks);
  std::deque<TestWorker> workers;
  while (workers.size() < 32) workers.emplace_back(pool, workers.size()).claim(1);
  std::vector<const Outcome*> outcomes;
  while (outcomes.size() < 256) {
    outcomes.push_back(&workers[outcomes.size() % workers.size()].begin({kSegmentBlocks, true}));
  }
  pool.pass(32 * kRoundTrip);
  EXPECT_EQ(std::ranges::count_if(outcomes, &Outcome::granted), std::ssize(outcomes));
}

TEST(Runs, ABatchOfThemTakesAFewLooks) {
  control::TestPool pool;
  pool.add(32 * kBlocks);
  TestWorker worker(pool, 0);
  std::vector<const Outcome*> outcomes;
  while (outcomes.size() < 16384) outcomes.push_back(&worker.begin({2 + outcomes.size() % 16, true}));
  pool.pass(16 * kRoundTrip);
  EXPECT_EQ(std::ranges::count_if(outcomes, &Outcome::granted), std::ssize(outcomes));
}

TEST(Runs, ShortOnesAreNotCutFromASegmentThatWasReadiedForALongOne) {
  control::TestPool pool;
  pool.add(32 * kBlocks);
  TestWorker worker(pool, 0);
  std::set<PoolBlock> segments;
  for (int count = 0; count < 56; ++count) {
    pool.run(worker.release(worker.claim(kSegmentBlocks, true).won().entries));
    pool.pass(3s);
    pool.run(worker.release(worker.claim(kSegmentBlocks, true).won().entries));
    pool.pass(1ms);
    segments.insert(blocks_of(worker.claim(36, true)).front() / kSegmentBlocks);
  }
  EXPECT_LE(segments.size(), 16);
}

TEST(Runs, AWholeSegmentIsStillAtHandAfterALongerPauseThanTheLast) {
  control::TestPool pool;
  pool.add(32 * kBlocks);
  TestWorker worker(pool, 0);
  worker.claim(kSegmentBlocks, true);
  for (const Duration pause : {10ms, 10ms, 10ms, 900ms}) {
    pool.pass(pause);
    EXPECT_EQ(worker.claim(kSegmentBlocks, true).took, kRoundTrip);
  }
}

// Whatever the worker sees free, a rival takes first.
TEST_F(FullDevice, AWorkerThatHasLostARaceLeavesTheLastBlocksUntilItsRivalStops) {
  if (kGenerationBits < 8) GTEST_SKIP() << "the rival's turns would bring a stale word round again";
  EXPECT_EQ(other.claim(1).refusal(), "full");
  device::Client rival = rig.worker(2);
  release_range(0, 4);
  const uint64_t before = other.traffic().cases.sent;
  for (int claim = 0; claim < 3; ++claim) {
    const Outcome& outcome = other.begin({4});
    for (int turn = 0; turn < 100 && !outcome.result; ++turn) {
      pool.pass(kRoundTrip / 4);
      rival.now = device::kStart + pool.now().time_since_epoch();
      ASSERT_EQ(rig.claim(rival, 0, 4), Status::kOk);
      ASSERT_EQ(rig.release(rival, 0, 4), Status::kOk);
    }
    EXPECT_EQ(outcome.refusal(), "full");
  }
  EXPECT_EQ(other.traffic().cases.sent - before, 4);
  EXPECT_TRUE(other.claim(4).granted());
}

TEST_F(FullDevice, APartyThatOnlyLooksKeepsNobodyFromTheLastBlocksForLong) {
  if (kGenerationBits < 8) GTEST_SKIP() << "the rival's turns would bring a stale word round again";
  EXPECT_EQ(other.claim(1).refusal(), "full");
  device::Client rival = rig.worker(2);
  release_range(0, 4);
  const auto claim_while = [&](const auto& work) {
    const Outcome& outcome = other.begin({4});
    while (!outcome.result) {
      pool.pass(kRoundTrip / 4);
      rival.now = device::kStart + pool.now().time_since_epoch();
      work();
    }
    return outcome.granted();
  };
  ASSERT_FALSE(claim_while([&] {
    rig.claim(rival, 0, 4);
    rig.release(rival, 0, 4);
  }));
  const auto look = [&] { rival.load(rig.layout.free_blocks[0].start, sizeof(FreeBlock)); };
  const Instant began = pool.now();
  while (!claim_while(look)) ASSERT_LT(pool.now() - began, 2s);
}

TEST_F(FullDevice, AClaimThatHasWonSomeOfTheLastBlocksFinishes) {
  if (kGenerationBits < 8) GTEST_SKIP() << "the rival's turns would bring a stale word round again";
  EXPECT_EQ(other.claim(1).refusal(), "full");
  device::Client rival = rig.worker(2);
  release_range(0, 4);
  const Outcome& outcome = other.begin({4});
  for (int turn = 0; turn < 100 && !outcome.result; ++turn) {
    pool.pass(kRoundTrip / 4);
    rival.now = device::kStart + pool.now().time_since_epoch();
    if (turn > 12) continue;
    ASSERT_EQ(rig.claim(rival, 0), Status::kOk);
    ASSERT_EQ(rig.release(rival, 0), Status::kOk);
  }
  EXPECT_TRUE(outcome.granted()) << outcome.refusal();
}

TEST_F(FullDevice, AClaimThatLostARaceElsewhereIsNotRefusedOnOldNews) {
  EXPECT_EQ(other.claim(1).refusal(), "full");
  release_range(0, 1000);
  pool.pass(6ms);
  EXPECT_EQ(found_when_outraced(), 4);
}

// A known issue.
TEST_F(FullDevice, ExpectedToFailOnASlowLinkAClaimIsNotRefusedOnOldNews) {
  pool.round_trip = 1ms;
  other.placement().set_hosts(64);
  for (int look = 0; look < 4; ++look) EXPECT_EQ(other.claim(1).refusal(), "full");
  release_range(0, 1000);
  pool.pass(6ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found_when_outraced(), 4), "");
}

TEST_F(FullDevice, AClaimThatLostARaceLeavesOnlyTheLastBlocksOfADeviceThatQueues) {
  EXPECT_EQ(other.claim(1).refusal(), "full");
  release_range(0, kBlocks / 200);
  pool.round_trip = 1ms;
  other.placement().set_hosts(64);
  for (int look = 0; look < 4; ++look) EXPECT_EQ(other.claim(kBlocks).refusal(), "full");
  Need lost{.blocks = 1, .since = pool.now()};
  other.placement().missed(lost, 0);
  EXPECT_EQ(found_when_outraced(), 4);
}

RC_GTEST_PROP(Marks, OfAnyValueCostNoBlock, (bool contiguous)) {
  control::TestPool pool;
  const device::Rig& rig = pool.add(4 * kSegmentBlocks);
  TestWorker worker(pool, 0);
  for (uint64_t group = 0; group < rig.layout.marks.count; ++group) {
    const Mark mark{*rc::gen::resize(100, rc::gen::arbitrary<uint32_t>()),
                    Mark::millis(device::kStart) + *rc::gen::resize(100, rc::gen::inRange(-3000, 3000))};
    RC_ASSERT(rig.manager.swap(rig.layout.marks.at(group), 0, std::bit_cast<uint64_t>(mark)) == Status::kOk);
  }
  for (int count = 0; count < 4; ++count) RC_ASSERT(worker.claim(kSegmentBlocks, contiguous).granted());
}

TEST(Candidates, AreNotLoadedByTheThousandAfterOneLargeClaim) {
  control::TestPool pool;
  pool.add(kBlocks);
  TestWorker worker(pool, 0);
  worker.claim(1024);
  pool.pass(1s);
  const uint64_t before = pool.bytes_loaded;
  for (int count = 0; count < 10; ++count, pool.pass(50ms)) ASSERT_TRUE(worker.claim(5).granted());
  EXPECT_LT(pool.bytes_loaded - before, 10'000);
}

TEST(Candidates, ThatAnIdleWorkerHasMarkedAreNotKeptFromOthers) {
  control::TestPool pool;
  pool.add(8 * kBlocks);
  TestWorker idle(pool, 0);
  TestWorker hungry(pool, 1);
  pool.run(idle.release(idle.claim(kSegmentBlocks, true).won().entries));
  pool.run(idle.release(idle.claim(8).won().entries));
  pool.pass(1ms);
  for (int count = 0; count < 256; ++count)
    ASSERT_TRUE(hungry.claim(kSegmentBlocks, true).granted()) << count;
  EXPECT_EQ(idle.claim(8).refusal(), "full");
}

}  // namespace
}  // namespace tenure::worker
