#include "client/worker/evicting/insert.h"

#include <gtest/gtest.h>

#include <random>

#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

// One worker's cache beside another host's blocks. No manager runs, unless `manage` stands in for one.
class Cache {
 public:
  static constexpr BlockCount kBlocks = 512;  // of each device

  explicit Cache(size_t devices) {
    core.update(grant_on_new_devices(pool, devices, kBlocks));
    for (device::Rig& rig : pool.rigs) rivals_.push_back(rig.worker(1));
  }

  void rival_takes(size_t device, uint32_t block) {
    if (pool.rigs[device].word(block).is_free()) pool.rigs[device].claim(rivals_[device], block);
    pool.rigs[device].drain();
  }
  void rival_frees(size_t device, uint32_t block) {
    pool.rigs[device].release(rivals_[device], block);
    pool.rigs[device].drain();
  }
  void drain(size_t device) {
    const device::Rig& rig = pool.rigs[device];
    const Address admitting = rig.layout.header.start + offsetof(ControlHeader, admitting);
    ASSERT_EQ(rig.manager.swap(admitting, ControlHeader::kServing, ControlHeader::kDraining), Status::kOk);
  }
  // The same part on each device.
  void set_quota(BlockCount each) {
    part = each;
    for (const device::Rig& rig : pool.rigs) {
      rig.set_policy(0, offsetof(PolicyRecord, quota), each * pool.rigs.size() + 1);
      set_part(rig, each);
    }
  }
  // As a manager does under a quota: it moves what is left of that to one device, and publishes a share that
  // counts the blocks on those that drain. REQUIRES: there is a quota.
  Task<> manage() {
    quota = std::exchange(part, kBlocks) * pool.rigs.size();
    for (;; co_await sleep(pool, kLookInterval)) {
      const DeviceTime now = device::kStart + pool.now().time_since_epoch();
      Figures figures{.polled = now, .most_reserved = 16, .cause = Figures::Cause::kQuota};
      figures.quota = figures.shares[0] = quota;
      BlockCount left = quota;
      for (size_t device = 0; const device::Rig& rig : pool.rigs) {
        left = beyond(left, rig.record(0).owned);
        if (rig.header().is_draining()) {
          figures.marked |= 1U << device;
        } else {
          figures.counted |= 1U << device;
          figures.free[device] = rig.header().free;
        }
        ++device;
      }
      const auto record = pool.rigs[0].manager.read<WorkerRecord>(pool.rigs[0].layout.records.at(0));
      const size_t roomiest = std::ranges::max_element(figures.free) - figures.free.begin();
      const size_t place = record.has(WorkerRecord::kInPlace) ? raw(record.device) : roomiest;
      for (size_t device = 0; const device::Rig& rig : pool.rigs) {
        set_part(rig, rig.record(0).owned + (device++ == place ? left : 0));
        rig.manager.send_store(
            control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended)), bytes_of(now));
        rig.manager.send_store(rig.layout.figures.at(0), encode_figures(figures, pool.rigs.size()));
      }
    }
  }
  // As a manager of a full pool does until it has heard of a drain.
  Task<> count_all_devices() {
    for (;; co_await sleep(pool, kLookInterval)) {
      Figures figures{.polled = device::kStart + pool.now().time_since_epoch(),
                      .counted = (1U << pool.rigs.size()) - 1};
      figures.shares.fill(Figures::kNoShare);
      for (const device::Rig& rig : pool.rigs)
        rig.manager.send_store(rig.layout.figures.at(0), encode_figures(figures, pool.rigs.size()));
    }
  }
  // As a release request does.
  void ask_for(const Handle& claim) {
    std::vector<PoolBlock> blocks;
    for (const TableEntry& entry : claim->entries)
      blocks.push_back(claim->tenancy->session.pool_block(entry.block));
    claim->tenancy->search.avoid(blocks, pool.now() + 1s);
  }
  // Another thread's claim, which is larger than any device.
  Task<> retry_in_vain() {
    for (;; co_await sleep(pool, 50us)) {
      Future<bool> refused(pool);
      core.claim({kBlocks + 1}, 10s,
                 [set = refused.setter()](const Result<Handle>& claim) { set(!claim.ok()); });
      EXPECT_TRUE(co_await refused);
    }
  }
  bool add(ClaimRequest request) {
    std::optional<Result<Handle>> answer;
    core.claim(request, 10s, [&](Result<Handle> claim) { answer = std::move(claim); });
    while (!answer) pool.pass(100us);
    if (answer->ok()) held.push_back(answer->value());
    return answer->ok();
  }
  void fill(ClaimRequest request) {
    while (add(request)) continue;
  }

  // As the library does, with an `evict` that gives the oldest.
  Outcomes insert(std::span<const ClaimRequest> requests, Duration timeout = 10s) {
    victims = 0;
    const Instant deadline = pool.now() + timeout;
    const auto insert = std::make_shared<Insert>(requests);
    Outcomes outcomes(requests.size(), Handle());
    while (!insert->done()) {
      while (const BlockCount lack = insert->lack(core, deadline - pool.now())) {
        for (BlockCount given = 0; given < lack && insert->victims().may_go_on();) given += evict(*insert);
      }
      bool answered = false;
      insert->step(core, std::max<Duration>(deadline - pool.now(), 0s), [&](Result<Insert::Answers> answers) {
        for (auto& [place, outcome] : answers.value()) outcomes[place] = std::move(outcome);
        answered = true;
      });
      while (!answered) pool.pass(100us);
    }
    return outcomes;
  }
  bool insert(ClaimRequest request, Duration timeout = 10s) {
    Outcomes outcomes = insert({&request, 1}, timeout);
    if (outcomes[0].ok()) held.push_back(outcomes[0].value());
    return outcomes[0].ok();
  }

  // One of several threads that insert runs. It may lose its core whenever it does not hold the lock.
  Task<unsigned> count_refusals(unsigned seed, unsigned inserts) {
    std::mt19937 dice(seed);
    const auto stall = [&] { return sleep(pool, dice() % 40 == 0 ? Duration(30ms) : 20us * (dice() % 4)); };
    unsigned refusals = 0;
    while (inserts-- > 0) {
      const ClaimRequest request{.blocks = std::array{2U, 8U, 30U}[dice() % 3], .contiguous = true};
      const auto insert = std::make_shared<Insert>(std::span(&request, 1));
      for (const Instant deadline = pool.now() + 10s; !insert->done();) {
        while (const BlockCount lack = insert->lack(core, deadline - pool.now())) {
          for (BlockCount given = 0; given < lack && insert->victims().may_go_on(); given += evict(*insert))
            co_await stall();
          co_await stall();
        }
        Future<bool> answered(pool);
        insert->step(core, std::max<Duration>(deadline - pool.now(), 0s),
                     [&, set = answered.setter()](Result<Insert::Answers> answers) {
                       for (auto& [place, outcome] : answers.value()) {
                         if (outcome.ok()) held.push_back(outcome.value());
                         refusals += outcome.ok() ? 0 : 1;
                       }
                       set(true);
                     });
        co_await answered;
        co_await stall();
      }
    }
    co_return refusals;
  }

  // By the tables: the largest claim that would fit if the worker kept nothing but those.
  BlockCount room_beside(const std::deque<Handle>& kept, bool contiguous) {
    BlockCount most = 0;
    BlockCount quota_left = quota;
    for (const Handle& claim : kept) quota_left = beyond(quota_left, claim->held().size());
    for (size_t device = 0; device < pool.rigs.size(); ++device) {
      if (pool.rigs[device].header().is_draining()) continue;
      std::vector<bool> usable;
      for (const Word word : pool.rigs[device].words(0, kBlocks))
        usable.push_back(word.is_free() || word.owner().head() == Head{});
      BlockCount left = part;
      for (const Handle& claim : kept) {
        if (claim->tenancy->device != device) continue;
        claim->for_each_held([&](const TableEntry& entry) {
          usable[raw(entry.block)] = false;
          left = beyond(left, 1);
        });
      }
      BlockCount blocks = 0;
      for (const bool is : usable) {
        blocks = is ? blocks + 1 : contiguous ? 0 : blocks;
        most = std::max(most, std::min(blocks, left));
      }
    }
    return std::min(most, quota_left);
  }

  control::TestPool pool;
  std::deque<Handle> held;
  BlockCount part = kBlocks;
  BlockCount quota = UINT32_MAX;  // if its parts move
  unsigned victims = 0;           // of the last insert
  std::function<void()> before_victim = [] {};
  WorkerCore core{pool};

 private:
  static void set_part(const device::Rig& rig, BlockCount blocks) {
    const Address allotment = rig.layout.policy.at(0) + offsetof(PolicyRecord, allotment);
    const auto old = rig.manager.read<Allotment>(allotment);
    ASSERT_EQ(rig.manager.swap(allotment, old.bits(), old.changed_to(blocks).bits()), Status::kOk);
  }
  BlockCount evict(Insert& insert) {
    if (held.empty()) return insert.victims().count(nullptr);
    before_victim();
    ++victims;
    const BlockCount blocks = insert.victims().count(held.front().get());
    core.stock().drop({held.front().detach(), false, true});
    held.pop_front();
    core.attend();
    return blocks;
  }

  std::vector<device::Client> rivals_;
};

class AnyCache : public testing::TestWithParam<unsigned> {
 protected:
  BlockCount up_to(BlockCount most) { return 1 + dice() % most; }
  bool one_in(unsigned odds) { return dice() % odds == 0; }

  void SetUp() override {
    const size_t devices = cache.pool.rigs.size();
    if (one_in(3)) cache.set_quota(up_to(Cache::kBlocks));
    std::vector<std::pair<size_t, uint32_t>> passing;
    for (size_t device = 0; device < devices; ++device) {
      const BlockCount spacing = one_in(3) ? Cache::kBlocks : up_to(one_in(2) ? 4 : 100);
      for (uint32_t block = 0; block < Cache::kBlocks; block += up_to(spacing)) {
        cache.rival_takes(device, block);
        if (one_in(4)) passing.emplace_back(device, block);
      }
    }
    const BlockCount largest = up_to(24);
    const bool runs = one_in(2);
    while (cache.add({up_to(largest), runs}) || cache.add({1})) continue;
    if (one_in(2)) std::ranges::shuffle(cache.held, dice);
    // The worker does not hear of these.
    for (const auto& [device, block] : one_in(2) ? passing : decltype(passing)())
      cache.rival_frees(device, block);
    if (one_in(3)) cache.drain(dice() % devices);
  }

  // Some are emptied, and some are still being read when they are asked for.
  void trouble_the_oldest() {
    for (size_t index = 0; index < std::min<size_t>(cache.held.size(), 40); ++index) {
      const Handle& claim = cache.held[index];
      if (one_in(8)) {
        std::vector<PoolBlock> blocks;
        for (const TableEntry& entry : claim->entries)
          blocks.push_back(claim->tenancy->session.pool_block(entry.block));
        cache.core.release_part(claim, blocks, 1s, [](const Result<BlockCount>&) {});
      } else if (one_in(4)) {
        reads.push_back(cache.pool.after(
            1ms * up_to(50), [claim, turns = claim->begin_access()] { claim->end_access(turns); }));
      }
    }
    cache.pool.pass(500us);
  }

  // `exact`: it must not end one victim too many.
  void insert_and_judge(bool exact) {
    std::vector<ClaimRequest> requests(one_in(3) ? up_to(4) : 1);
    for (ClaimRequest& request : requests)
      request = {up_to(one_in(2) ? 16 : one_in(2) ? 200 : 600), one_in(3)};
    const bool scattered = std::ranges::none_of(requests, is_run);
    std::vector<BlockCount> room;  // before each victim
    cache.before_victim = [&] { room.push_back(cache.room_beside(cache.held, !scattered)); };

    const BlockCount held = cache.core.router().held();
    Outcomes outcomes = cache.insert(requests);
    std::deque<Handle> granted;
    BlockCount blocks = 0;
    for (Result<Handle>& outcome : outcomes) {
      if (!outcome.ok()) continue;
      granted.push_back(outcome.value());
      blocks += outcome.value()->entries.size();
    }
    for (size_t index = 0; index < requests.size(); ++index) {
      if (outcomes[index].ok()) continue;
      EXPECT_LT(outcomes[index].error().failure(), Failure::kFenced);
      EXPECT_LT(cache.room_beside(granted, requests[index].contiguous), requests[index].blocks);
    }
    EXPECT_TRUE(blocks > 0 || cache.victims == 0);
    EXPECT_TRUE(!exact || !scattered || cache.victims == 0 || room.back() < blocks);
    // A run asks for an eighth more blocks at a time, and a small one tries its luck first.
    if (exact && !scattered && requests.size() == 1 && room.size() > 4 && blocks * 16 > held) {
      EXPECT_LT(room[room.size() * 3 / 4 - 3], blocks);
    }
    cache.held.insert(cache.held.end(), granted.begin(), granted.end());
  }

  std::mt19937 dice{GetParam()};
  Cache cache{up_to(4)};
  std::vector<Runtime::Timer> reads;
};

TEST_P(AnyCache, AnInsertIsGrantedIfItCouldHaveRoomAndOtherwiseEndsNoClaim) {
  for (int count = 0; count < 8; ++count) {
    // After a rest the worker guesses nothing, so it must not end one victim too many.
    const bool rested = count == 0 || one_in(2);
    cache.pool.pass(rested ? 1100ms : 60ms);
    if (one_in(3)) trouble_the_oldest();
    SCOPED_TRACE(count);
    insert_and_judge(rested);
  }
  cache.pool.pass(60ms);
}

TEST_P(AnyCache, SoIsOneBesideAReserveRequestsSharesAndHopelessClaims) {
  const Task<> beating = keep_beating(cache.pool, 0);
  const bool managed = cache.part < Cache::kBlocks;
  const bool reserves = one_in(2);
  const bool asked = one_in(2);
  const bool retries = one_in(3);
  SCOPED_TRACE(testing::Message() << managed << reserves << asked << retries);
  const Task<> managing = managed ? cache.manage() : Task<>();
  if (reserves) cache.core.refill().open(16, true, 1s, [](const Result<>&) {});
  for (int count = 0; count < 8; ++count) {
    SCOPED_TRACE(count);
    for (int drops = 0; reserves && drops < 2 && !cache.held.empty(); ++drops) {
      cache.core.drop(std::move(cache.held.back()));
      cache.held.pop_back();
    }
    for (int round = 0; round < 11; ++round, cache.pool.pass(100ms)) {
      if (Handle taken = cache.core.take(1)) cache.core.drop(std::move(taken));
    }
    for (const Handle& claim : cache.held) {
      if (asked && one_in(4)) cache.ask_for(claim);
    }
    const Task<> retrying = retries ? cache.retry_in_vain() : Task<>();
    insert_and_judge(!managed && !reserves && !retries);
  }
  cache.pool.pass(1s);
}

TEST(Insert, KeepsItsVictimsFromARivalWhileEvictIsSlow) {
  Cache cache(1);
  cache.fill({4});
  cache.before_victim = [&] {
    cache.pool.pass(20ms);
    for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(0, block);
  };
  EXPECT_TRUE(cache.insert({64}));
  EXPECT_EQ(cache.victims, 16);
}

TEST(Insert, KeepsItsVictimsFromItsWorkersQuickerClaims) {
  Cache cache(1);
  cache.fill({1});
  unsigned small = 0;
  bool in_small = false;
  cache.before_victim = [&] {
    if (std::exchange(in_small, true)) return;
    cache.pool.pass(3ms);
    small += cache.insert({1}) ? 1 : 0;
    in_small = false;
  };
  EXPECT_TRUE(cache.insert({100}));
  EXPECT_LE(small, 2 * 100);
  EXPECT_GE(cache.held.size(), Cache::kBlocks - 100);
}

TEST(Insert, OfRunsIsNeverRefusedAmongThreadsThatStall) {
  for (unsigned seed = 0; seed < 40; seed += 4) {
    Cache cache(1);
    cache.fill({.blocks = 8, .contiguous = true});
    std::vector<Task<unsigned>> threads;
    for (unsigned thread = 0; thread < 4; ++thread)
      threads.push_back(cache.count_refusals(seed + thread, 500));
    for (Task<unsigned>& thread : threads) {
      while (thread.running()) {
        cache.pool.pass(1ms);
        cache.pool.rigs[0].drain();
      }
      EXPECT_EQ(thread.result(), 0) << "seed " << seed;
    }
  }
}

TEST(Insert, KeepsWhatIsLeftOfAVictimForASecondWhileNoManagerRuns) {
  Cache cache(1);
  cache.fill({8});
  for (int count = 0; count < 12; ++count, cache.pool.pass(200ms)) {
    ASSERT_TRUE(cache.insert({1}));
    ASSERT_EQ(cache.victims, count % 8 == 0 ? 1 : 0);
    ASSERT_EQ(cache.pool.rigs[0].header().free, 0);
  }
  cache.pool.pass(1s);
  EXPECT_EQ(cache.pool.rigs[0].header().free, 4);
}

TEST(Insert, ThatWaitsEvictsOnceThatWouldMakeRoomAndCountsAsNoRefusal) {
  Cache cache(1);
  for (uint32_t block = 0; block < 312; ++block) cache.rival_takes(0, block);
  cache.fill({1});
  const auto refusals = cache.core.tally().refusals;
  const Runtime::Timer frees = cache.pool.after(1s, [&] {
    EXPECT_EQ(cache.victims, 0);
    for (uint32_t block = 0; block < 150; ++block) cache.rival_frees(0, block);
  });
  EXPECT_TRUE(cache.insert({.blocks = 250, .wait = true}));
  EXPECT_EQ(cache.victims, 100);
  EXPECT_EQ(cache.core.tally().refusals, refusals);
}

TEST(Insert, ThatWaitsEndsWithItsLatestRefusalThoughTheDeviceHasStalledSince) {
  Cache cache(1);
  for (uint32_t block = 0; block < 500; ++block) cache.rival_takes(0, block);
  cache.fill({1});
  const Runtime::Timer stalls = cache.pool.after(1200ms, [&] { cache.pool.down[0] = true; });
  const ClaimRequest request{.blocks = 100, .wait = true};
  const uint64_t refusals = cache.core.tally().refusals["full"];
  EXPECT_EQ(cache.insert({&request, 1}, 3s)[0].error().failure(), Failure::kFull);
  EXPECT_EQ(cache.core.tally().refusals["full"], refusals + 1);
}

TEST(Insert, ReplacesARunWithARunThoughStrayBlocksAreFree) {
  Cache cache(1);
  for (uint32_t block = 0; block < 16; ++block) cache.rival_takes(0, block);
  cache.fill({4, true});
  for (uint32_t block = 0; block < 16; block += 4) cache.rival_frees(0, block + 1);
  for (int count = 0; count < 200; ++count, cache.pool.pass(10ms)) {
    ASSERT_TRUE(cache.insert({4, true}));
    ASSERT_EQ(cache.victims, 1);
  }
}

TEST(Insert, EndsNoClaimWhenItHasNoTime) {
  Cache cache(1);
  cache.fill({4});
  EXPECT_FALSE(cache.insert({4}, 0s));
  EXPECT_EQ(cache.victims, 0);
}

// The oldest claims lie on it.
class StalledDevice : public testing::TestWithParam<Duration> {
 protected:
  StalledDevice() {
    cache.fill({1});
    std::ranges::stable_sort(cache.held, {}, [](const Handle& claim) { return claim->tenancy->device; });
    cache.pool.lag[0] = GetParam();
    ends = cache.pool.after(1ms, [this] { cache.pool.lag[0] = {}; });
  }

  Cache cache{2};
  Runtime::Timer ends;
};

TEST_P(StalledDevice, IsWaitedForUpToHalfASecondAndCostsThreeVictimsAtMost) {
  const bool is_short = GetParam() < Claimer::kPatience;
  EXPECT_EQ(cache.insert({16}), is_short);
  EXPECT_LE(cache.victims, is_short ? 16 + 3 : 3);
}

TEST_P(StalledDevice, LetsAnInsertThatWaitsEvictAgainOnceItAnswers) {
  EXPECT_TRUE(cache.insert({.blocks = 16, .wait = true}));
}

INSTANTIATE_TEST_SUITE_P(Stalls, StalledDevice, testing::Values(200ms, 2s));

// Its next insert goes by a glance, and its oldest claims lie on a device that has just fallen silent.
class SilentDevice : public testing::Test {
 protected:
  SilentDevice() {
    cache.fill({1});
    cache.pool.pass(300ms);
    EXPECT_FALSE(cache.add({1}));
    std::ranges::stable_sort(cache.held, {}, [](const Handle& claim) { return claim->tenancy->device; });
    cache.pool.down[0] = true;
  }

  Cache cache{2};
  Task<> managing = cache.count_all_devices();
};

// It refuses connections before any reply is overdue.
TEST_F(SilentDevice, CostsThreeVictimsAtMostAsItRestarts) {
  DeviceSession& session = cache.core.router().tenancy(0)->session;
  const Task<bool> dialling = session.reachable();
  while (cache.core.router().answers(0)) {
    session.claims().hang_up();
    cache.pool.pass(100us);
  }
  ASSERT_FALSE(session.late());
  EXPECT_FALSE(cache.insert({1}));
  EXPECT_LE(cache.victims, 3);
}

// Each victim there is kept for another call.
TEST_F(SilentDevice, IsAskedOnceVictimsHaveStoppedHelping) {
  const auto others = cache.core.router().tenancy(0)->outbox.earmark(Cache::kBlocks, cache.pool.now() + 1h);
  others->blocks = Cache::kBlocks;
  EXPECT_FALSE(cache.insert({1}));
  EXPECT_LE(cache.victims, 16);
}

TEST_F(SilentDevice, HoldsUpNoInsertForGoodThoughEvictGivesItsClaimsFirst) {
  for (int count = 0; count < 300; ++count) cache.insert({1});
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(cache.insert({1}));
}

TEST_F(SilentDevice, CostsNoMoreInALongOutageIfTheWorkerHasLittleElse) {
  while (cache.core.router().held(1) > 20) {
    cache.core.release(cache.held.back(), 1s, [](const Result<bool>&) {});
    cache.held.pop_back();
    cache.pool.pass(1ms);
  }
  for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(1, block);
  const Task<bool> dialling = cache.core.router().tenancy(0)->session.reachable();
  cache.pool.pass(6s);
  const size_t before = cache.held.size();
  for (int count = 0; count < 100; ++count) cache.insert({1});
  EXPECT_LE(before - cache.held.size(), 2 * Cache::kBlocks / LateToll::kPart)
      << "of what it held as that began";

  cache.pool.down[0] = false;
  cache.pool.pass(10s);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(cache.insert({1}));
}

// The cache fills the first device. The second is free, and has just become late.
class RoomOnALateDevice : public testing::TestWithParam<Duration> {
 protected:
  RoomOnALateDevice() {
    cache.fill({1});
    for (const Handle& claim : cache.held) {
      if (claim->tenancy->device == 1) cache.core.release(claim, 1s, [](const Result<bool>&) {});
    }
    std::erase_if(cache.held, [](const Handle& claim) { return claim->tenancy->device == 1; });
    cache.pool.pass(300ms);
    cache.pool.lag[1] = GetParam();
    stalled = cache.core.router().tenancy(1)->session.reachable();
    cache.pool.pass(5ms);
    cache.pool.lag[1] = {};
    EXPECT_FALSE(cache.core.router().is_prompt(1));
  }

  Cache cache{2};
  Task<bool> stalled;
};

TEST_P(RoomOnALateDevice, IsUsedAsSoonAsThatAnswers) {
  EXPECT_TRUE(cache.insert({1}));
  while (!cache.core.router().is_prompt(1)) cache.pool.pass(1ms);
  EXPECT_TRUE(cache.insert({1}));
  EXPECT_EQ(cache.victims, 0);
}

TEST_P(RoomOnALateDevice, IsAwaitedByALargeInsert) {
  EXPECT_TRUE(cache.insert({400}));
  EXPECT_EQ(cache.victims, 0);
}

INSTANTIATE_TEST_SUITE_P(Stalls, RoomOnALateDevice, testing::Values(10ms, 100ms, 200ms));

TEST(Insert, GetsItsVictimsBlocksFromADeviceThatAnswersButIsStillLate) {
  for (const BlockCount blocks : {1, 16}) {
    Cache cache(2);
    for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(1, block);
    cache.fill({1});
    DeviceSession& session = cache.core.router().tenancy(0)->session;
    cache.pool.lag[0] = 300ms;
    const Future<Reply> stalled = session.claims().load(session.layout().header.start, 8);
    cache.pool.pass(700ms);
    cache.pool.lag[0] = 0ms;
    cache.pool.pass(500ms);
    ASSERT_TRUE(session.late());
    EXPECT_TRUE(cache.insert({blocks})) << blocks;
    EXPECT_LE(cache.victims, blocks + 3);
  }
}

TEST(Take, IsAskedForNoVictimWhileTheCacheLiesOnADrainingDevice) {
  Cache cache(2);
  for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(1, block);
  cache.fill({4});
  cache.drain(0);
  cache.pool.pass(1s);
  cache.core.refill().open(16, true, 1s, [](const Result<>&) {});
  for (int count = 0; count < 50; ++count) {
    cache.pool.pass(20ms);
    EXPECT_EQ(cache.core.stock().take(4, cache.pool.uptime(), true).lack, 0) << count;
    cache.core.attend();
  }
}

TEST(Take, MayStillGrowAfterADrainingDeviceHasRefusedARenewal) {
  Cache cache(2);
  ASSERT_TRUE(cache.add({4}));
  const size_t device = cache.pool.rigs[0].record(0).owned > 0 ? 0 : 1;
  const std::shared_ptr<void> gathering = cache.core.gather(1s);
  cache.core.drop(std::move(cache.held.back()));
  cache.drain(device);
  const Instant now = cache.pool.now();
  std::optional<bool> renewed;
  cache.core.claimer().order(
      {.blocks = 4, .began = now, .deadline = now + 1s, .customer = Customer::kStock, .renews_on = device},
      [&renewed](const Result<Handle>& batch) { renewed = batch.ok(); });
  while (!renewed) cache.pool.pass(100us);
  EXPECT_EQ(renewed, false);
  EXPECT_GE(cache.core.claimer().growth(1), Cache::kBlocks / 2);
}

TEST(Take, MayStillGrowAfterARenewalWhoseBlocksAreGoneHasSearchedADrainingDevice) {
  Cache cache(2);
  ASSERT_TRUE(cache.add({4}));
  const size_t device = cache.pool.rigs[0].record(0).owned > 0 ? 0 : 1;
  cache.drain(device);
  const Instant now = cache.pool.now();
  std::optional<bool> renewed;
  cache.core.claimer().order(
      {.blocks = 4, .began = now, .deadline = now + 1s, .customer = Customer::kStock, .renews_on = device},
      [&renewed](const Result<Handle>& batch) { renewed = batch.ok(); });
  while (!renewed) cache.pool.pass(100us);
  EXPECT_EQ(renewed, false);
  EXPECT_GE(cache.core.claimer().growth(1), Cache::kBlocks / 2);
}

// Returns how far the worker then thinks that it may grow.
int64_t growth_after_a_refused_refill(Cache& cache, BlockCount blocks, std::optional<size_t> renews_on) {
  const Instant now = cache.pool.now();
  std::optional<bool> granted;
  cache.core.claimer().order({.blocks = blocks,
                              .began = now,
                              .deadline = now + 1s,
                              .customer = Customer::kStock,
                              .renews_on = renews_on},
                             [&granted](const Result<Handle>& batch) { granted = batch.ok(); });
  while (!granted) cache.pool.pass(100us);
  EXPECT_EQ(granted, false);
  return cache.core.claimer().growth(1);
}

TEST(Take, MayStillGrowUnderAQuotaAfterARenewalHasSearchedADrainingDevice) {
  Cache cache(2);
  cache.set_quota(200);
  const Task<> managing = cache.manage();
  cache.pool.pass(2s);
  cache.drain(0);
  EXPECT_EQ(growth_after_a_refused_refill(cache, 4, 0), 400);
}

TEST(Take, MayStillGrowIfItsRefillFitsTheQuotaButNoPartUnlessNoManagerCouldMoveThose) {
  Cache cache(2);
  cache.set_quota(100);
  EXPECT_GE(growth_after_a_refused_refill(cache, 150, std::nullopt), 150);
  cache.core.room().survey().refresh(cache.core.router().live(), cache.pool.now());
  cache.pool.pass(10ms);
  EXPECT_LE(growth_after_a_refused_refill(cache, 150, std::nullopt), 100);
}

TEST(Insert, EndsOneVictimOnADeviceWhoseDrainTheFiguresDoNotYetShow) {
  Cache cache(2);
  for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(1, block);
  const Task<> managing = cache.count_all_devices();
  cache.fill({4});
  cache.pool.pass(1s);
  cache.drain(0);
  const size_t before = cache.held.size();
  for (int count = 0; count < 20; ++count, cache.pool.pass(2ms)) ASSERT_FALSE(cache.insert({4}));
  EXPECT_LE(before - cache.held.size(), 1);
}

TEST(Take, PaysNothingForAnotherThreadsHopelessClaim) {
  Cache cache(1);
  const Task<> beating = keep_beating(cache.pool, 0);
  cache.set_quota(400);
  ASSERT_TRUE(cache.add({200}));
  cache.core.refill().open(16, true, 1s, [](const Result<>&) {});
  cache.pool.round_trip = 1ms;
  const Task<> retrying = cache.retry_in_vain();
  const auto most_lack = [&] {
    BlockCount most = 0;
    for (int count = 0; count < 1000; ++count, cache.pool.pass(300us)) {
      cache.core.refill().tend();
      const Stock::Taken taken = cache.core.stock().take(1, cache.pool.uptime(), true);
      most = std::max(most, taken.lack);
      if (taken.holding != nullptr) cache.core.drop(Handle::adopt(taken.holding));
    }
    return most;
  };
  EXPECT_EQ(most_lack(), 0);
  const Task<> managing = cache.manage();
  EXPECT_LE(most_lack(), 2) << "a share began to bind during a search";
}

TEST(Insert, MovesACacheAtItsQuotaOffADrainingDeviceAndKeepsItsSize) {
  for (const BlockCount blocks : {1, 4, 64}) {
    Cache cache(2);
    cache.set_quota(192);
    for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_takes(1, block);
    const Task<> managing = cache.manage();
    cache.fill({blocks});
    for (uint32_t block = 0; block < Cache::kBlocks; ++block) cache.rival_frees(1, block);
    cache.drain(0);
    cache.pool.pass(1s);
    for (BlockCount inserted = 0; inserted < 2 * 384; inserted += blocks, cache.pool.pass(1ms)) {
      ASSERT_TRUE(cache.insert({blocks})) << blocks;
      ASSERT_GE(cache.held.size() * blocks, 384 - 384 / 8) << blocks;
      ASSERT_LE(cache.core.room().share().allowance(1) + cache.core.router().held(), 384)
          << "a sibling would pay";
    }
    EXPECT_EQ(cache.core.router().held(0), 0);
  }
}

TEST(Claim, OfARunGetsTheRoomOfTheReserve) {
  Cache cache(1);
  const Task<> beating = keep_beating(cache.pool, 0);
  while (cache.held.size() < 64) ASSERT_TRUE(cache.add({4}));
  cache.core.refill().open(8, true, 1s, [](const Result<>&) {});
  cache.pool.pass(10ms);
  for (const Handle& claim : cache.held) cache.core.release(claim, 1s, [](const Result<bool>&) {});
  cache.pool.pass(100ms);
  ASSERT_GT(cache.core.refill().size(), 0);
  EXPECT_TRUE(cache.add({500, true}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyCache, testing::Range(0U, 200U));
INSTANTIATE_TEST_SUITE_P(SeedsThatFailed, AnyCache, testing::Values(402U, 1150U, 1321U, 1469U, 1880U, 2284U));

}  // namespace
}  // namespace tenure::worker
