// Two workers on a pool in this process, into which each test plants a bug that the checks must find.
#include "bench/holdings.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "bench/load.h"

namespace tenure::bench {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr BlockCount kBlocks = 1000;

struct FakePool {
  std::vector<Owner> table{kBlocks};
  std::map<PoolBlock, Bytes> data;  // the start of each block
  bool sanitizes = true;
  PoolBlock late_below = 0;
  std::optional<Outcome> fails_claims;
  std::vector<PoolBlock> released;  // first blocks, in order
};

class FakeClient : public TargetClient {
 public:
  FakeClient(FakePool& pool, Head head) : pool_(pool), head_(head) {}

  void claim(ClaimId id, ClaimRequest request) override {
    const auto run = std::ranges::search_n(pool_.table, static_cast<int>(request.blocks), Owner());
    if (pool_.fails_claims || run.empty()) {
      return answer(id, false, pool_.fails_claims.value_or(Outcome::kRefused));
    }
    std::ranges::fill(run, Owner::holder(head_, incarnation, Slot{0}));
    std::vector<PoolBlock>& blocks = claims_[id] = std::vector<PoolBlock>(run.size());
    std::iota(blocks.begin(), blocks.end(), run.begin() - pool_.table.begin());
    for (const PoolBlock block : blocks) {
      if (pool_.sanitizes) pool_.data.erase(block);
    }
    answer(id, false, Outcome::kDone);
  }
  void replace(ClaimId id, ClaimRequest request, const NextVictim& next) override {
    if (holds_inserts_up) return;
    if (const std::optional<ClaimId> victim = next()) {
      for (const PoolBlock block : claims_[*victim]) pool_.table[block] = {};
      pool_.released.push_back(claims_[*victim][0]);
    }
    claim(id, request);
  }
  bool is_late(ClaimId id) const override { return claims_.at(id)[0] < pool_.late_below; }
  void release(ClaimId id, BlockCount /*blocks*/) override {
    if (!rejects) {
      for (const PoolBlock block : claims_[id]) pool_.table[block] = {};
      pool_.released.push_back(claims_[id][0]);
    }
    answer(id, false, verdict());
  }
  void write(ClaimId id, AccessId access, uint64_t offset, ByteView data, Duration timeout) override {
    for (size_t done = 0; done < data.size() && !rejects && !fails_accesses; done += kBlockBytes) {
      pool_.data[claims_[id].at((offset + done) / kBlockBytes)] =
          copy_of(data.subspan(done, std::min<size_t>(data.size(), kBlockBytes)));
    }
    last_timeout = timeout;
    answer(access, true, fails_accesses.value_or(verdict()));
  }
  void read(ClaimId id, AccessId access, uint64_t offset, std::span<std::byte> into,
            Duration timeout) override {
    for (size_t done = 0; done < into.size() && brings_bytes; done += kBlockBytes) {
      Bytes bytes = pool_.data[claims_[id].at((offset + done) / kBlockBytes)];
      bytes.resize(std::min<size_t>(into.size(), kBlockBytes));
      std::ranges::copy(bytes, into.subspan(done).begin());
    }
    ++reads_of[id];
    last_timeout = timeout;
    answer(access, true, fails_accesses.value_or(verdict()));
  }
  void poll(Instant /*until*/) override {}
  void list_blocks(ClaimId id, std::vector<PoolBlock>& blocks) const override { blocks = claims_.at(id); }
  bool is_lost(ClaimId id) const override { return pool_.table[claims_.at(id)[0]].head() != head_; }
  bool keeps_data() const override { return true; }
  bool clears_new_claims() const override { return true; }
  std::vector<uint64_t> incarnations() const override { return {raw(incarnation), raw(incarnation)}; }

  Incarnation incarnation{1};
  bool rejects = false;
  bool holds_inserts_up = false;
  bool brings_bytes = true;
  std::optional<Outcome> fails_accesses;
  Duration last_timeout{};
  std::map<ClaimId, int> reads_of;

 private:
  Outcome verdict() const { return rejects ? Outcome::kLost : Outcome::kDone; }

  FakePool& pool_;
  const Head head_;
  std::map<ClaimId, std::vector<PoolBlock>> claims_;
};

Workload two_hosts() {
  return {.blocks = kBlocks,
          .hosts = 2,
          .kinds = {{.min_blocks = 4, .max_blocks = 4}, {.calls = 0, .space = 0, .contiguous = true}},
          .phases = {{.seconds = 1000, .rate = 2000, .fill = 0.4, .burst = 4}}};
}

class Bench : public testing::Test {
 protected:
  struct Host {
    Host(Bench& bench, uint32_t worker, Workload workload, std::vector<BlockCount> devices = {kBlocks})
        : job{.workload = std::move(workload), .worker = worker, .device_blocks = std::move(devices)},
          demand(job.workload),
          client(bench.pool, static_cast<Head>(worker)),
          recorder(job, demand, bench.board, bench.ledger),
          holdings(job, client, recorder, bench.board, bench.ledger),
          load(job.workload.replays ? make_replay(job, holdings) : make_mix(job, demand, holdings)) {}

    void settle() {
      while (!client.answers().empty()) holdings.settle();
    }
    ClaimId claim(uint32_t blocks, uint16_t kind = 0) {
      const ClaimId id = holdings.claim({.due = now(), .blocks = blocks, .kind = kind, .stamped = true});
      settle();
      return id;
    }
    void release(ClaimId id) {
      holdings.release(id, now(), true);
      settle();
    }
    void run_for(Duration length) {
      for (Duration time{}; time < length; time += 100us) {
        load->offer(Instant(), time);
        settle();
      }
    }

    WorkerJob job;
    const Demand demand;
    FakeClient client;
    Recorder recorder;
    Holdings holdings;
    std::unique_ptr<Load> load;
  };

  Bench() { board.run_state().start = now(); }

  void free_all() { std::ranges::fill(pool.table, Owner()); }
  void publish_room() { board.run_state().room = count_room(ledger, board.run_state(), a.job.device_blocks); }
  Life& first_life() const { return ledger.lives()[0]; }
  BlockCount leaks() const { return count_leaks(pool.table, ledger.owners()); }
  const Counts<Check>& checks() const { return board.seat(0).checks; }
  const Counts<Total>& totals() const { return board.phase(0, 0).counts; }

  FakePool pool;
  const Board board{two_hosts()};
  HolderLedger ledger{kBlocks};
  Host a{*this, 0, two_hosts()};
  Host b{*this, 1, two_hosts()};
};

TEST_F(Bench, AnHonestPoolPasses) {
  for (int round = 0; round < 100; ++round) a.release(a.claim(3)), b.release(b.claim(5));
  a.claim(2);
  EXPECT_THAT(ledger.breaches(), FieldsAre(0, 0, 0));
  EXPECT_EQ(leaks(), 0);
  EXPECT_EQ(checks()[Check::kStampsRead], 200);
  EXPECT_EQ(checks()[Check::kStampsChanged] + checks()[Check::kFreshNotZero], 0);
  EXPECT_EQ(totals()[Total::kOps], 201);
  EXPECT_EQ(totals()[Total::kBlocks], 602);
}

TEST_F(Bench, FindsADoubleHold) {
  a.claim(3);
  free_all();
  b.claim(2);
  EXPECT_EQ(ledger.breaches().double_holds, 2);
}

TEST_F(Bench, FindsABlockGrantedTwiceToOneWorker) {
  a.claim(1);
  free_all();
  a.claim(1);
  EXPECT_EQ(ledger.breaches().double_holds, 1);
}

TEST_F(Bench, AFenceExcusesOnlyWhatWasTakenAfterIt) {
  a.claim(3);
  free_all();
  const Instant before = now();
  b.claim(3);
  first_life().fenced_at = before;
  EXPECT_THAT(ledger.breaches(), FieldsAre(0, 0, 0));
  EXPECT_EQ(leaks(), 0);
  first_life().fenced_at = now() + 1ms;
  EXPECT_EQ(ledger.breaches().double_holds, 3);
}

TEST_F(Bench, AGrantThatIsReadAfterItsFenceAccusesNobody) {
  a.holdings.claim({.due = now(), .blocks = 3});
  const Instant fenced = now();
  free_all();
  b.claim(3);
  a.settle();
  EXPECT_EQ(ledger.breaches().double_holds, 3);
  ledger.lives()[1].fenced_at = fenced;
  for (Host* host : {&b, &a}) host->holdings.mend_ledger();
  EXPECT_THAT(ledger.breaches(), FieldsAre(0, 0, 0));
  EXPECT_EQ(leaks(), 0);
}

// As from a library that keeps a stock of blocks, which the device's log would not show.
TEST_F(Bench, FindsAGrantThatWasAskedForAfterItsFence) {
  a.release(a.claim(1));
  first_life().fenced_at = now();
  b.claim(3);
  for (const Instant later = now() + 1ms; now() < later;) continue;
  free_all();
  a.holdings.claim({.due = now(), .blocks = 3});
  a.settle();
  EXPECT_THAT(ledger.breaches(), FieldsAre(3, 0, 0));
}

TEST_F(Bench, AnEarlierWritesLateAnswerHidesNoFencedWrite) {
  a.claim(1);
  a.holdings.write_late();
  first_life().fenced_at = now();
  for (const Instant later = now() + 1ms; now() < later;) continue;
  const std::vector<TargetAnswer> held_up = std::exchange(a.client.answers(), {});
  a.claim(1);
  a.client.answers() = held_up;
  a.settle();
  EXPECT_EQ(ledger.breaches().fenced_writes, 1);
}

TEST_F(Bench, FindsAChangedStampAtEitherEnd) {
  for (const PoolBlock block : {0, 2}) {
    const ClaimId id = a.claim(3);
    pool.data[block].back() ^= std::byte{1};
    a.release(id);
  }
  EXPECT_EQ(checks()[Check::kStampsChanged], 2);
}

TEST_F(Bench, FindsALastOwnersData) {
  pool.sanitizes = false;
  for (int round = 0; round < 1000; ++round) a.release(a.claim(1));
  EXPECT_GT(checks()[Check::kFreshNotZero], 0);
}

TEST_F(Bench, FindsLeaksEitherWay) {
  a.claim(3);
  pool.table[500] = pool.table[0];
  EXPECT_EQ(leaks(), 1);
  pool.table[1] = {};
  EXPECT_EQ(leaks(), 2);
  pool.table[2] = Owner::holder(Head{0}, Incarnation{1}, Slot{1});
  EXPECT_EQ(leaks(), 3);
}

TEST_F(Bench, ADeadWorkersBlocksAreLeaksUntilSwept) {
  a.claim(3);
  first_life().lapsed_at = now();
  EXPECT_EQ(leaks(), 3);
  free_all();
  EXPECT_EQ(leaks(), 0);
}

TEST_F(Bench, FindsAFencedWriteThatSucceeds) {
  a.claim(3);
  first_life().fenced_at = now();
  EXPECT_EQ(ledger.breaches().fenced_writes, 0);
  for (const Instant later = now() + 1ms; now() < later;) continue;
  a.holdings.write_late();
  a.settle();
  EXPECT_EQ(ledger.breaches().fenced_writes, 1);
}

TEST_F(Bench, ARejectedWriteLosesEveryClaimAndNeedsAFenceToExplainIt) {
  a.claim(3);
  a.claim(4);
  a.client.rejects = true;
  a.holdings.write_late();
  a.settle();
  EXPECT_EQ(a.holdings.holding(0), 0);
  EXPECT_EQ(checks()[Check::kLateWritesRejected], 2);
  EXPECT_EQ(ledger.breaches().claims_taken, 1);
  first_life().fenced_at = now();
  EXPECT_THAT(ledger.breaches(), FieldsAre(0, 0, 0));
}

TEST_F(Bench, AClaimUnderWayAcrossAFenceIsNotKept) {
  a.holdings.claim({.due = now(), .blocks = 3});
  a.client.incarnation = Incarnation{2};
  a.settle();
  EXPECT_EQ(a.holdings.holding(0), 0);
  a.claim(1);
  EXPECT_EQ(first_life().name.incarnation, Incarnation{2});
}

TEST_F(Bench, AWipeThatNobodyTellsOfEndsALifeThoughTheIncarnationRecurs) {
  a.job.deployed = true;
  a.claim(3);
  free_all();
  b.claim(3);
  a.claim(1);
  a.claim(2);
  EXPECT_TRUE(first_life().given_up);
  EXPECT_EQ(ledger.lives().size(), 3);
  EXPECT_EQ(a.holdings.holding(0), 2);
}

TEST_F(Bench, ATakeIsNotKeptWithinASecondOfItsDevicesLastAnswerBeforeAWipe) {
  a.job.reserve = kAutoReserve;
  Outage& outage = board.run_state().outages[0];
  for (const Duration ago : {-1h, 1h}) {
    outage.from = now() - ago;
    ++outage.wipes;
    a.holdings.settle();
    a.claim(3);
    EXPECT_EQ(a.holdings.holding(0), ago < 0s ? 0 : 3);
  }
}

TEST_F(Bench, ARefusalWithRoomCountsAsTheSlowestClaimUnlessContiguous) {
  a.claim(800);
  publish_room();
  pool.fails_claims = Outcome::kRefused;
  for (const uint32_t blocks : {189, 190}) a.claim(blocks);
  for (const uint32_t blocks : {99, 100}) a.claim(blocks, 1);
  EXPECT_THAT(board.kind(0, 0, 0).counts.values, ElementsAre(3, 1, 2, 1, 0));
  EXPECT_THAT(board.kind(0, 0, 1).counts.values, ElementsAre(2, 0, 2, 1, 0));
  EXPECT_GE(Duration(board.kind(0, 0, 0).claim.max_ns), kDefaultTimeout);
  EXPECT_EQ(board.phase(0, 0).refusal.count(), 3);
}

TEST_F(Bench, TheDeadHoldTheirRoomUntilVacated) {
  a.claim(800);
  first_life().lapsed_at = now();
  first_life().vacated_at = now() + 1h;
  publish_room();
  EXPECT_EQ(board.run_state().room, 200);
  first_life().vacated_at = now();
  publish_room();
  EXPECT_EQ(board.run_state().room, 1000);
}

TEST_F(Bench, UnansweredCallsCountAsTheSlowest) {
  pool.fails_claims = Outcome::kUnanswered;
  a.claim(1);
  EXPECT_EQ(totals()[Total::kUnanswered], 1);
  EXPECT_EQ(totals()[Total::kOps], 0);
  EXPECT_GT(board.kind(0, 0, 0).claim.quantile_us(0.5), 9.7e6);
}

TEST_F(Bench, CallsAreApartFromAFaultUntilTheWorkerHasRejoined) {
  board.seat(0).clear_at = Instant::max();
  a.claim(1);
  board.seat(0).clear_at = now();
  pool.fails_claims = Outcome::kUnanswered;
  a.claim(1);
  pool.fails_claims.reset();
  a.claim(1);
  a.claim(1);
  EXPECT_EQ(totals()[Total::kApart], 3);
  EXPECT_EQ(totals()[Total::kOps], 1);
}

TEST_F(Bench, AClaimAnsweredFencedIsApartOnlyOnAWorkerThatWasHit) {
  pool.fails_claims = Outcome::kLost;
  a.claim(1);
  EXPECT_EQ(totals()[Total::kUnanswered], 1);
  pool.fails_claims.reset();
  board.seat(0).clear_at = now();
  a.claim(1);
  pool.fails_claims = Outcome::kLost;
  a.claim(1);
  EXPECT_EQ(totals()[Total::kUnanswered], 1);
  EXPECT_EQ(totals()[Total::kApart], 2);
}

TEST_F(Bench, CallsToADeviceThatIsDownAreApart) {
  board.run_state().outages[0].until = Instant::max();
  a.claim(1);
  board.run_state().outages[0].until = now();
  a.claim(1);
  EXPECT_EQ(totals()[Total::kApart], 1);
  EXPECT_EQ(totals()[Total::kOps], 1);
}

TEST_F(Bench, AClaimThatWaitedForOneDeviceOfTwoCountsAndItsReleaseDoesNot) {
  Host host(*this, 0, two_hosts(), {100, 900});
  board.run_state().outages[0].until = Instant::max();
  host.release(host.claim(1));
  pool.fails_claims = Outcome::kUnanswered;
  host.claim(1);
  EXPECT_EQ(totals()[Total::kOps], 1);
  EXPECT_EQ(totals()[Total::kUnanswered], 1);
  EXPECT_EQ(totals()[Total::kApart], 1);
}

TEST_F(Bench, ReservesRaiseWhatCountsAsRoomByOnePointAtMost) {
  a.claim(800);
  publish_room();
  board.run_state().reserved = 100;
  pool.fails_claims = Outcome::kRefused;
  for (const uint32_t blocks : {179, 180}) a.claim(blocks);
  EXPECT_EQ(board.kind(0, 0, 0).counts[Claims::kRefusedWithRoom], 1);
}

TEST_F(Bench, ABacklogOfInsertsReleasesNothing) {
  Workload workload = two_hosts();
  workload.kinds[0].when_refused = WhenRefused::kReplace;
  workload.phases[0].fill = 3;
  Host host(*this, 0, workload);
  while (host.load->fill()) host.settle();
  host.client.holds_inserts_up = true;
  for (Duration time{}; time < 1s; time += 100us) host.load->offer(Instant(), time);
  EXPECT_GT(host.holdings.holding(0), 2 * kBlocks);
  EXPECT_EQ(host.holdings.granted(0), kBlocks);
}

TEST_F(Bench, AnInsertEvictsTheOldestClaimThatIsNotLateOrIfAllAreLateAny) {
  Workload workload = two_hosts();
  workload.kinds[0].release = Victim::kOldest;
  workload.kinds[0].when_refused = WhenRefused::kReplace;
  Host host(*this, 0, workload, {100, 900});
  while (host.load->fill()) host.settle();
  host.settle();
  for (const PoolBlock late_below : {0, 100, 1000}) {
    pool.late_below = late_below;
    host.claim(4);
  }
  ASSERT_EQ(pool.released.size(), 3);
  EXPECT_EQ(pool.released[0], 0);
  EXPECT_EQ(pool.released[1], 100);
  EXPECT_EQ(totals()[Total::kEvictions], 3);
  EXPECT_EQ(host.holdings.holding(0), 200);
  EXPECT_THAT(ledger.breaches(), FieldsAre(0, 0, 0));
  EXPECT_EQ(leaks(), 0);
}

TEST_F(Bench, AMixFillsToItsTargetAndStaysWithinABurstOfIt) {
  while (a.load->fill()) a.settle();
  a.settle();
  EXPECT_EQ(a.holdings.holding(0), 200);
  EXPECT_EQ(totals()[Total::kOps], 0);
  a.run_for(1s);
  EXPECT_NEAR(a.holdings.holding(0), 200, 16);
  EXPECT_NEAR(pool.released.size(), 500, 60);
  EXPECT_EQ(leaks(), 0);
}

TEST_F(Bench, AMixReleasesInTheOrderAskedAndNeverWhatIsPinned) {
  const auto first_released = [this](Victim victim, double pinned) {
    Workload workload = two_hosts();
    workload.kinds[0].release = victim;
    workload.kinds[0].pinned = pinned;
    pool = {};
    Host host(*this, 0, workload);
    while (host.load->fill()) host.settle();
    host.settle();
    host.run_for(100ms);
    return pool.released.empty() ? -1 : static_cast<int>(pool.released[0]);
  };
  EXPECT_EQ(first_released(Victim::kOldest, 0), 0);
  EXPECT_EQ(first_released(Victim::kNewest, 0), 196);
  EXPECT_EQ(first_released(Victim::kRandom, 1), -1);
}

TEST_F(Bench, AReplayChecksHitsAndEvictsTheLeastRecentlyUsed) {
  Workload workload = two_hosts();
  workload.replays = true;
  workload.kinds[0].min_blocks = 60;  // room for three ids
  workload.requests = {{{0.001, {1, 2, 3}}, {0.002, {1, 4}}, {0.003, {5, 6, 7, 8}}}};
  Host host(*this, 0, workload);
  host.run_for(10ms);
  EXPECT_TRUE(host.load->is_over());
  EXPECT_EQ(checks()[Check::kStampsRead], 1);
  EXPECT_EQ(pool.released.size(), 5);
  EXPECT_EQ(pool.released[0], 60);
  EXPECT_EQ(host.holdings.holding(0), 180);
  EXPECT_EQ(leaks(), 0);
}

TEST_F(Bench, AStampIsTimedFromWhenItsClaimWasDue) {
  const Instant due = board.run_state().start = now() - 100s;
  for (int round = 0; round < 20; ++round) a.holdings.claim({.due = due, .stamped = true});
  a.settle();
  EXPECT_GE(Duration(board.phase(0, 0).written.max_ns), 100s);
}

TEST_F(Bench, AFailedStampIsCountedAndNotTimed) {
  a.client.fails_accesses = Outcome::kUnanswered;
  for (int round = 0; round < 100; ++round) a.claim(1);
  EXPECT_EQ(totals()[Total::kFailedAccesses], 100);
  EXPECT_EQ(board.phase(0, 0).written.count(), 0);
}

TEST_F(Bench, ARefusalIsAtAShareOnlyWhileEveryClaimIsInUse) {
  Workload workload = two_hosts();
  workload.kinds[0].when_refused = WhenRefused::kReplace;
  Host host(*this, 0, workload);
  host.claim(4);
  host.holdings.write_late();
  publish_room();
  pool.fails_claims = Outcome::kRefused;
  const Counts<Claims>& counts = board.kind(0, 0, 0).counts;
  host.claim(4);
  EXPECT_THAT(counts.values, ElementsAre(2, 1, 1, 0, 1));
  EXPECT_LT(Duration(board.kind(0, 0, 0).claim.max_ns), kDefaultTimeout);
  host.claim(4);  // it has a victim
  host.claim(4);  // it holds nothing
  EXPECT_THAT(counts.values, ElementsAre(4, 1, 3, 2, 1));
}

// Calls fall due in the future, so that no slowness of the machine makes one late.
class Whole : public Bench {
 protected:
  static Workload whole() {
    Workload workload = two_hosts();
    workload.under_way = 16 * kBlockBytes;  // half is this worker's
    workload.kinds[0] = {.max_blocks = 2, .touch_share = 1, .touches_all = true};
    return workload;
  }
  ClaimId insert(Duration due_in = 1min) {
    const ClaimId id = host.holdings.claim({.due = now() + due_in, .blocks = 2, .stamped = true});
    host.settle();
    return id;
  }
  void read(ClaimId id) {
    ASSERT_TRUE(host.holdings.is_readable(id, 0) && host.holdings.read(id, now() + 1min));
    host.settle();
  }

  Host host{*this, 0, whole()};
};

TEST_F(Whole, EveryByteOfAReadIsChecked) {
  const ClaimId id = insert();
  read(id);
  EXPECT_EQ(totals()[Total::kGoodBytes], 4 * kBlockBytes);
  uint64_t spoilt = 0;
  for (const size_t at : {0UL, 1234567UL, kBlockBytes, 2 * kBlockBytes - 1}) {
    std::byte& byte = pool.data[at / kBlockBytes][at % kBlockBytes];
    for (int flips = 0; flips < 2; ++flips) byte ^= std::byte{1}, read(id);
    EXPECT_EQ(checks()[Check::kStampsChanged], ++spoilt);
  }
  std::swap(pool.data[0], pool.data[1]);
  read(id);
  EXPECT_EQ(checks()[Check::kStampsChanged], ++spoilt);
}

TEST_F(Whole, AReadThatBringsNothingDoesNotPassOnTheLastOnesBytes) {
  const ClaimId id = insert();
  read(id);
  host.client.brings_bytes = false;
  read(id);
  EXPECT_EQ(checks()[Check::kStampsChanged], 1);
}

TEST_F(Whole, FailuresAreCountedByTheirKindAndOnlyAFailedWriteSpoilsAClaim) {
  const ClaimId written = insert();
  for (const Outcome outcome : {Outcome::kBusy, Outcome::kBusy, Outcome::kUnanswered}) {
    host.client.fails_accesses = outcome;
    EXPECT_FALSE(host.holdings.is_readable(insert(), 0));
    read(written);
  }
  EXPECT_EQ(totals()[Total::kBusy], 4);
  EXPECT_EQ(board.phase(0, 0).busy.count(), 4);
  EXPECT_EQ(totals()[Total::kFailedAccesses], 2);
  EXPECT_EQ(totals()[Total::kGoodBytes], 2 * kBlockBytes);
  EXPECT_EQ(board.phase(0, 0).read.count(), 0);
}

TEST_F(Whole, TheTimeoutRunsFromWhenItWasDueAndOnlyInThePhases) {
  board.run_state().start = now() - 1min;
  const ClaimId id = host.holdings.claim({.blocks = 2, .stamped = true});
  host.settle();
  EXPECT_EQ(host.client.last_timeout, kDefaultTimeout);
  host.holdings.read(id, now() - 200ms);
  EXPECT_LE(host.client.last_timeout, 300ms);
  host.client.answers().back().at += 301ms;
  host.settle();
  EXPECT_EQ(totals()[Total::kFailedAccesses], 1);
  EXPECT_FALSE(host.holdings.is_readable(insert(-501ms), 0));
  EXPECT_EQ(totals()[Total::kSkippedAccesses], 1);
  EXPECT_EQ(totals()[Total::kGoodBytes], 0);
}

TEST_F(Whole, ReadsUnderWayAreBoundedAndTheirBuffersReused) {
  const ClaimId id = insert();
  for (int round = 0; round < 3; ++round) {
    int sent = 0;
    while (host.holdings.read(id, now())) ++sent;
    EXPECT_EQ(sent, 4);
    host.settle();
  }
  EXPECT_LT(board.seat(0).buffer_bytes, 9 * kBlockBytes);
  EXPECT_EQ(checks()[Check::kStampsChanged], 0);
}

TEST_F(Whole, WritesBeyondTheBoundAreSkippedAndCounted) {
  host.client.fails_accesses = Outcome::kUnanswered;
  for (int round = 0; round < 300; ++round)
    host.holdings.claim({.due = now() + 1min, .blocks = 2, .stamped = true});
  host.holdings.settle();
  // 256 of them make 1 GiB, and some are first read for zeros.
  EXPECT_EQ(totals()[Total::kSkippedAccesses], 300 - 256 - host.client.reads_of.size());
}

TEST_F(Whole, AnInsertBringsItsReadsAndMostAreOfAFewClaims) {
  Workload workload = whole();
  workload.kinds[0].max_blocks = 1;
  workload.kinds[0].reads = 100;
  workload.phases[0].rate = 2;
  Host reader(*this, 0, workload);
  for (int held = 0; held < 30; ++held) reader.holdings.claim({.stamped = true});
  reader.settle();
  reader.client.reads_of.clear();
  const Duration due = Arrivals(workload, reader.demand, 0).due();
  for (int round = 0; round < 100; ++round) {
    reader.load->offer(now() + 1min, due);
    reader.settle();
  }
  EXPECT_EQ(board.phase(0, 0).read.count(), 100);
  EXPECT_EQ(checks()[Check::kStampsRead], 100);
  std::vector<int> reads;
  for (const auto& [id, count] : reader.client.reads_of) reads.push_back(count);
  std::ranges::sort(reads, std::greater());
  ASSERT_GT(reads.size(), 10);
  EXPECT_GT(reads[0] + reads[1] + reads[2] + reads[3], 70);
}

}  // namespace
}  // namespace tenure::bench
