#include <gtest/gtest.h>

#include <random>

#include "client/worker/evicting/insert.h"
#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

// One worker's cache. Its inserts fall due at their own times, whether or not earlier ones are answered.
class GrowingCache : public testing::Test {
 public:
  Jobs& jobs() { return jobs_; }

 protected:
  static constexpr BlockCount kBlocks = 4096;  // of each device

  void add_devices(size_t devices) {
    core.update(grant_on_new_devices(pool, devices, kBlocks));
    for (device::Rig& rig : pool.rigs) rivals.push_back(rig.worker(1));
  }
  void rival_holds(size_t device, uint32_t blocks, bool holds = true) {
    device::Rig& rig = pool.rigs[device];
    for (uint32_t block = 0; block < blocks; ++block) {
      holds ? rig.claim(rivals[device], block) : rig.release(rivals[device], block);
      rig.drain();
    }
  }
  Task<> manage() {
    for (;; co_await sleep(pool, kLookInterval)) {
      Figures figures{.polled = device::kStart + pool.now().time_since_epoch(),
                      .counted = (uint64_t{1} << pool.rigs.size()) - 1};
      figures.shares[0] = share;
      for (size_t device = 0; const device::Rig& rig : pool.rigs) figures.free[device++] = rig.header().free;
      if (missed) {
        figures.free[*missed] = 0;
        figures.flags = Figures::kMissesADevice;
      }
      const device::Rig& home = pool.rigs[0];
      home.manager.send_store(home.layout.figures.at(0), encode_figures(figures, pool.rigs.size()));
    }
  }

  void insert_for(Duration time, Duration apart = 1ms) {
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(apart)) {
      insert({least_blocks + dice() % sizes});
      for (device::Rig& rig : pool.rigs) rig.drain();
    }
  }
  void fill() {
    while (victims < 100) insert_for(100ms);
    insert_for(1s);
    refused = 0;
  }
  uint64_t requests() const { return core.router().traffic().requests; }

  control::TestPool pool;
  Task<> beating = keep_beating(pool, 0);
  std::vector<device::Client> rivals;
  std::mt19937 dice{1};         // NOLINT(cert-msc32-c,cert-msc51-cpp)
  BlockCount least_blocks = 1;  // of an insert
  BlockCount sizes = 8;         // with only one, a full cache's inserts never search
  uint32_t share = Figures::kNoShare;
  std::optional<size_t> missed;  // by the manager
  std::deque<Handle> held;
  BlockCount blocks_held = 0;
  unsigned victims = 0;
  unsigned refused = 0;
  Duration longest{};
  Jobs jobs_;
  WorkerCore core{pool};

 private:
  Job insert(ClaimRequest request) {
    const Instant began = pool.now();
    const auto insert = std::make_shared<Insert>(std::span(&request, 1));
    Insert::Answers answers;
    while (!insert->done()) {
      while (insert->lack(core, 10s) > 0) evict(insert->victims());
      Future<Insert::Answers> step(pool);
      insert->step(core, 10s, [set = step.setter()](Result<Insert::Answers> all) { set(all.value()); });
      answers = co_await step;
    }
    longest = std::max(longest, pool.now() - began);
    if (!answers[0].second.ok()) co_return void(++refused);
    held.push_back(answers[0].second.value());
    blocks_held += request.blocks;
  }
  void evict(Victims& counted) {
    counted.count(held.empty() ? nullptr : held.front().get());
    if (held.empty()) return;
    ++victims;
    blocks_held -= held.front()->entries.size();
    core.stock().drop({held.front().detach(), false, true});
    held.pop_front();
    core.attend();
  }
};

TEST_F(GrowingCache, IsAskedForNoVictimInAnEmptyPoolThoughItsRefillStalls) {
  add_devices(1);
  core.refill().open(kMaxClaimBlocks, false, 1s, [](const Result<>&) {});
  pool.pass(10ms);
  pool.round_trip = 2ms;  // so that the stall makes the device late only after a while
  pool.lag[0] = 8ms;
  for (int count = 0; count < 200; ++count, pool.pass(1ms)) {
    const Stock::Taken taken = core.stock().take(2, pool.uptime(), true);
    ASSERT_EQ(taken.lack, 0) << count;
    if (taken.holding != nullptr) held.push_back(Handle::adopt(taken.holding));
    core.attend();
  }
}

TEST_F(GrowingCache, AtItsShareSendsOneRequestForEachInsert) {
  add_devices(8);
  share = 2 * kBlocks;
  const Task<> managing = manage();
  fill();
  const uint64_t idle = (pool.pass(20ms), requests());
  longest = {};
  insert_for(10s, 20ms);
  EXPECT_LE(requests() - idle, 500 + 2 * 10s / 200ms) << "its inserts, records and figures";
  EXPECT_LE(longest, pool.round_trip);
  EXPECT_GT(blocks_held, 0.99 * share);
}

TEST_F(GrowingCache, NeverWaitsForASearchThoughNoManagerSaysThatThePoolIsFull) {
  add_devices(8);
  for (size_t device = 2; device < 8; ++device) rival_holds(device, kBlocks);
  fill();
  longest = {};
  insert_for(3s);
  EXPECT_LE(longest, pool.round_trip);
  EXPECT_EQ(refused, 0);
}

TEST_F(GrowingCache, FindsRoomOnAnyDeviceWithinASecondThoughNoManagerRuns) {
  add_devices(8);
  for (size_t device = 1; device < 8; ++device) rival_holds(device, kBlocks);
  fill();
  for (size_t device = 1; device < 8; ++device) {
    rival_holds(device, kBlocks, false);
    insert_for(1s, 10ms);
    victims = 0;
    insert_for(500ms);
    EXPECT_EQ(victims, 0) << device;
    fill();
  }
  EXPECT_GT(blocks_held, 0.99 * 8 * kBlocks);
}

TEST_F(GrowingCache, GrowsAtThePaceOfItsInsertsOnceItsShareRises) {
  add_devices(2);
  share = 1000;
  const Task<> managing = manage();
  fill();
  share = 5000;
  while (core.room().share().limit() != share) insert_for(1ms);
  victims = 0;
  insert_for(500ms);
  EXPECT_LE(victims, 2);
}

TEST_F(GrowingCache, ThatIsFarBelowItsShareSoonUsesRoomThatIsMadeForIt) {
  add_devices(1);
  rival_holds(0, kBlocks - 400);
  share = 2000;
  const Task<> managing = manage();
  fill();
  rival_holds(0, 1000, false);
  insert_for(15ms);
  victims = 0;
  insert_for(100ms);
  EXPECT_EQ(victims, 0);
}

TEST_F(GrowingCache, GrowsOntoADeviceAgainOnceItsDrainHasEnded) {
  least_blocks = 4;
  sizes = 1;
  add_devices(2);
  const device::Rig& rig = pool.rigs[1];
  const Address admitting = rig.layout.header.start + offsetof(ControlHeader, admitting);
  ASSERT_EQ(rig.manager.swap(admitting, ControlHeader::kServing, ControlHeader::kDraining), Status::kOk);
  const Task<> managing = manage();
  core.room().survey().refresh(0b10, pool.now());
  fill();
  ASSERT_EQ(rig.manager.swap(admitting, ControlHeader::kDraining, ControlHeader::kServing), Status::kOk);
  insert_for(3s);
  EXPECT_GT(blocks_held, 0.9 * 2 * kBlocks);
}

TEST_F(GrowingCache, GrowsOntoADeviceThatOnlyTheManagersCannotReach) {
  least_blocks = 4;
  sizes = 1;
  add_devices(2);
  rival_holds(1, kBlocks);
  const Task<> managing = manage();
  fill();
  missed = 1;
  rival_holds(1, kBlocks, false);
  insert_for(3s);
  EXPECT_GT(blocks_held, 0.9 * 2 * kBlocks);
}

// The worker lies on device 0, and an order for the last blocks of device 1 meets a stall there.
class StalledOrder : public GrowingCache {
 protected:
  StalledOrder() {
    least_blocks = 4;
    sizes = 1;
    add_devices(3);
    rival_holds(1, kBlocks);
    rival_holds(2, kBlocks);
    share = kBlocks + kBlocks / 32;
    managing = manage();
    fill();
    insert_for(3s);
    rival_holds(1, 64, false);
    pool.paused_until[1] = pool.now() + 9s;
    insert_for(1s, 10ms);
  }
  bool grows_within(Duration time) {
    rival_holds(2, 100, false);
    insert_for(time, 10ms);
    return core.router().held(2) > 50;
  }

  Task<> managing;
};

TEST_F(StalledOrder, HoldsUpNoGrowthElsewhere) { EXPECT_TRUE(grows_within(2s)); }

TEST_F(StalledOrder, NorAfterTheStall) {
  rival_holds(1, 64);  // so the order wins nothing
  insert_for(8500ms, 10ms);
  EXPECT_TRUE(grows_within(3s));
}

// A rival takes the blocks that the worker has found, before its CAS arrives.
TEST(LostRace, EndsAWorkersSearchesOnlyIfItsDeviceIsNearlyFullAndOnlyForAWhile) {
  for (const BlockCount free : {100, 2000}) {
    control::TestPool pool;
    WorkerCore core(pool);
    core.update(grant_on_new_devices(pool, 1, 4096));
    claim_blocks(core, {4096 - free}, 10s, [](const Result<WonBlocks>&) {});
    pool.pass(1s);
    core.room().set_gives_back();
    pool.round_trip = 80ms;
    bool answered = false;
    core.claim_many(
        std::array{ClaimRequest{1}}, 10s, [&](const Result<Outcomes>&) { answered = true; },
        Customer::kEvictor);
    pool.pass(100ms);
    device::Rig& rig = pool.rigs[0];
    const device::Client rival = rig.worker(1);
    for (uint32_t block = 0; block < 4096; ++block) {
      if (core.router().tenancy(0)->session.is_mine(Block{block})) rig.claim(rival, block);
    }
    while (!answered) pool.pass(1ms);
    ASSERT_GT(core.router().traffic().cases.missed, 0);
    EXPECT_EQ(core.claimer().growth(1) <= 0, free == 100);
    pool.pass(1s);
    EXPECT_EQ(core.lack(1, false), 0);
  }
}

TEST_F(GrowingCache, KeepsOnlyASmallPartOfWhatItsProgramDrops) {
  add_devices(1);
  share = 3200;
  const Task<> managing = manage();
  fill();
  for (int count = 0; count < 200; ++count, held.pop_back()) core.drop(std::move(held.back()));
  pool.pass(WorkerCore::kHold + 1ms);
  EXPECT_GT(core.claimer().held_back(), 0);
  EXPECT_LE(core.claimer().held_back(), share / 64 + 15);  // and one insert's victims
}

TEST_F(GrowingCache, FreesWhatItsProgramDropsWithinASecondThoughSlowInsertsRenewSomeOfIt) {
  add_devices(1);
  fill();
  for (int count = 0; count < 12; ++count, held.pop_back()) {
    blocks_held -= held.back()->entries.size();
    core.drop(std::move(held.back()));
  }
  const TableEntry last = core.router().tenancy(0)->outbox.held().back();
  insert_for(1s, 200ms);
  EXPECT_FALSE(core.router().tenancy(0)->outbox.has(
      [&](const TableEntry& entry) { return entry.block == last.block && entry.word == last.word; }));
}

TEST_F(GrowingCache, KeepsItsBlocksAndAsksNoMoreOfDevicesThatCannotKeepUp) {
  add_devices(8);
  share = 2 * kBlocks;
  const Task<> managing = manage();
  fill();
  pool.round_trip = 200ms;
  insert_for(2s, 4ms);
  const uint64_t before = requests();
  BlockCount least = blocks_held;
  for (int count = 0; count < 30; ++count) {
    insert_for(100ms, 2ms);
    least = std::min(least, blocks_held);
  }
  EXPECT_GT(least, 0.95 * share);
  EXPECT_LT(requests() - before, 1500) << "one for each insert";
}

TEST_F(GrowingCache, FreesARemainderThatNoInsertUsesThoughItsInsertsGoOn) {
  add_devices(2);
  rival_holds(1, kBlocks - 1);
  Handle stray;
  core.room().favour(1);
  core.claim({1}, 1s, [&](Result<Handle> claim) { stray = claim.value(); });
  pool.pass(10ms);
  ASSERT_EQ(stray->tenancy->device, 1);
  least_blocks = 2;
  share = 2000;
  const Task<> managing = manage();
  fill();
  core.drop(std::move(stray));
  insert_for(500ms);
  EXPECT_EQ(core.router().held(1), 0);
}

TEST_F(GrowingCache, FreesWhatIsLeftOfItsVictimsASecondAfterItsLastInsert) {
  add_devices(2);
  fill();
  pool.pass(1200ms);
  EXPECT_EQ(pool.rigs[0].record(0).owned + pool.rigs[1].record(0).owned, blocks_held);
}

}  // namespace
}  // namespace tenure::worker
