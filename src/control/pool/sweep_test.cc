#include "control/pool/sweep.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"
#include "core/protocol/lease.h"

namespace tenure::control {
namespace {

class SweepTest : public testing::Test {
 protected:
  static constexpr uint32_t kSegments = 2000;

  Channel channel_of(const device::Client& client) {
    return {pool, pool.sites[0].endpoint, {client.identity()}};
  }
  Task<Swept> sweep(Channel& channel) {
    const Heads heads = co_await read_heads(channel, rig.layout);
    const Swept swept = co_await sweep_heads(channel, rig.layout, heads);
    co_return swept;
  }
  Task<Reply> load_list(Channel& channel) const {
    const Reply reply = co_await channel.load(rig.layout.stale[0].start, 1000 * sizeof(StaleBlock));
    co_return reply;
  }
  void claim_in_every_segment(const device::Client& worker, uint32_t offset) {
    for (uint32_t segment = 0; segment < kSegments; ++segment) {
      ASSERT_EQ(rig.claim(worker, segment * kSegmentBlocks + offset), Status::kOk);
      rig.drain();
    }
  }
  BlockCount taken() const { return rig.layout.blocks - rig.header().free; }

  TestPool pool;
  device::Rig& rig = pool.add((kSegments - 1) * kSegmentBlocks + 7);
  Channel manager = channel_of(rig.manager);
};

TEST_F(SweepTest, OneBlockIsFreeInTenSecondsThoughEachTurnTakesThree) {
  claim_in_every_segment(rig.worker(1), 0);
  const device::Client victim = rig.worker(0);
  ASSERT_EQ(rig.claim(victim, rig.layout.blocks - 1), Status::kOk);
  Channel patient(pool, pool.sites[0].endpoint, {rig.manager.identity()}, 1min);
  ASSERT_TRUE(pool.run(read_heads(patient, rig.layout)).ok());
  rig.fence(victim);
  pool.spacing = 3s;
  pool.has_lanes = true;
  const Task<Swept> sweeping = sweep(patient);
  pool.pass(10s);
  EXPECT_EQ(rig.record(0).stale, 0);
}

TEST_F(SweepTest, OnePassFreesEveryFencedIncarnationAndNothingElse) {
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 600), Status::kOk);
  ASSERT_EQ(rig.claim(rig.worker(0), rig.layout.blocks - 7, 7), Status::kOk);
  ASSERT_EQ(rig.claim(rig.worker(0), 600, 3), Status::kOk);
  const device::Client other = rig.attach(1023);
  ASSERT_EQ(rig.pass(rig.manager, other.offeree(), 5000, 2), Status::kOk);
  rig.fence(other);

  const Swept swept = pool.run(sweep(manager));
  EXPECT_EQ(swept.status, Status::kOk);
  EXPECT_EQ(swept.freed, 609);
  EXPECT_EQ(swept.loads, 1);
  EXPECT_EQ(taken(), 3);
  EXPECT_EQ(rig.record(0).swept, Incarnation{2});
  EXPECT_EQ(rig.record(1023).swept, Incarnation{1});
  EXPECT_EQ(rig.header().rejections, 0);
}

TEST_F(SweepTest, MoreSweepersLoadNoMore) {
  std::vector<uint64_t> loaded;
  for (const unsigned sweepers : {1, 2, 4}) {
    claim_in_every_segment(rig.worker(10 + sweepers), sweepers);
    const device::Client worker = rig.worker(3);
    for (uint32_t segment = 0; segment < kSegments - 1; ++segment) {
      ASSERT_EQ(rig.claim(worker, segment * kSegmentBlocks + 100, 200), Status::kOk);
      rig.drain();
    }
    rig.fence(worker);
    pool.bytes_loaded = 0;
    std::deque<Channel> channels;
    std::vector<Task<Swept>> under_way;
    while (channels.size() < sweepers) {
      under_way.push_back(
          sweep(channels.emplace_back(pool, pool.sites[0].endpoint, Credential{rig.manager.identity()})));
    }
    BlockCount freed = 0;
    for (Task<Swept>& each : under_way) freed += pool.run(std::move(each)).freed;
    EXPECT_EQ(freed, (kSegments - 1) * 200);
    loaded.push_back(pool.bytes_loaded);
    EXPECT_LT(loaded.back(), loaded[0] + (sweepers << 20));  // the last steps may be given the same words
  }
}

TEST_F(SweepTest, ALargeFenceJustAfterASmallOneGetsEveryLane) {
  pool.round_trip = 40ms;
  std::vector<Duration> took;
  for (const bool together : {true, false}) {
    const device::Client small = rig.worker(1);
    const device::Client large = rig.worker(2);
    claim_in_every_segment(small, 0);
    for (uint32_t segment = 0; segment < kSegments - 1; ++segment) {
      ASSERT_EQ(rig.claim(large, segment * kSegmentBlocks + 1, 400), Status::kOk);
      rig.drain();
    }
    rig.fence(small);
    if (together) rig.fence(large);
    const Instant began = pool.now();
    Task<Swept> under_way = sweep_heads(manager, rig.layout, pool.run(read_heads(manager, rig.layout)));
    if (!together) rig.fence(large);
    pool.run(std::move(under_way));
    pool.run(sweep(manager));
    ASSERT_EQ(taken(), 0);
    took.push_back(pool.now() - began);
  }
  EXPECT_LT(took[1], took[0] + 20 * pool.round_trip);
}

TEST_F(SweepTest, WorkersThatDieOnManyHostsCostLessThanOneReadOfTheTable) {
  claim_in_every_segment(rig.worker(100), 0);
  std::deque<Channel> agents;
  for (unsigned head = 0; head < 64; ++head) {
    const device::Client agent = rig.attach(head);
    const device::Client dead = rig.join(agent, 0);
    for (const uint32_t segment : {head, kSegments - 2 - head})
      ASSERT_EQ(rig.claim(dead, segment * kSegmentBlocks + 1, 10), Status::kOk);
    device::Rig::fence_slot(agent, dead);
    rig.drain();
    agents.emplace_back(pool, pool.sites[0].endpoint, Credential{agent.identity()});
  }
  std::vector<Task<Swept>> under_way;
  under_way.reserve(agents.size());
  for (Channel& agent : agents) under_way.push_back(sweep_slots(agent, rig.layout, 1));
  for (Task<Swept>& each : under_way) EXPECT_EQ(pool.run(std::move(each)).status, Status::kOk);
  EXPECT_EQ(taken(), kSegments);
  EXPECT_LT(pool.bytes_loaded, rig.layout.blocks * sizeof(Word) / 2);
}

TEST_F(SweepTest, ASweeperThatComesLateFreesWhatAnotherWasGivenAndLeft) {
  claim_in_every_segment(rig.worker(1), 1);
  const device::Client worker = rig.worker(3);
  claim_in_every_segment(worker, 0);
  rig.fence(worker);
  const Reply given = pool.run(load_list(manager));
  ASSERT_FALSE(read_as<StaleBlock>(given.payload).word.is_free());
  pool.bytes_loaded = 0;
  EXPECT_EQ(pool.run(sweep(manager)).freed, kSegments);
  EXPECT_LT(pool.bytes_loaded, rig.layout.blocks * sizeof(Word) / 50);
}

TEST_F(SweepTest, AWorkerCannotTakeAPartOfTheList) {
  Channel worker = channel_of(rig.worker(0));
  EXPECT_EQ(pool.run(load_list(worker)).status, Status::kDenied);
}

TEST_F(SweepTest, AWatershedRaisedTooEarlyHidesNothing) {
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 5), Status::kOk);
  ASSERT_EQ(rig.attach(0).swap(rig.layout.heads.at(0) + offsetof(HeadRecord, swept), 0, 1), Status::kOk);
  EXPECT_EQ(pool.run(sweep(manager)).freed, 5);
}

TEST_F(SweepTest, ABrokenPassRaisesNoWatershed) {
  const device::Client worker = rig.worker(0);
  claim_in_every_segment(worker, 0);
  rig.fence(worker);
  Task<Swept> under_way = sweep(manager);
  while (taken() == kSegments) pool.pass(TestPool::kRoundTrip);
  pool.down[0] = true;
  const Runtime::Timer heal = pool.after(10ms, [this] { pool.down[0] = false; });
  EXPECT_EQ(pool.run(std::move(under_way)).status, Status::kBroken);
  EXPECT_EQ(rig.record(0).swept, Incarnation{0});
  EXPECT_EQ(pool.run(sweep(manager)).status, Status::kOk);
  EXPECT_EQ(taken(), 0);
}

TEST_F(SweepTest, SweepsOnlyTheNamedSlots) {
  const device::Client agent = rig.attach(0);
  const device::Client dead = rig.join(agent, 31);
  ASSERT_EQ(rig.claim(rig.join(agent, 0), 0, 2), Status::kOk);
  ASSERT_EQ(rig.claim(dead, 2, 4), Status::kOk);
  device::Rig::fence_slot(agent, dead);
  Channel channel = channel_of(agent);
  EXPECT_EQ(pool.run(sweep_slots(channel, rig.layout, 1U << 31)).freed, 4);
  EXPECT_EQ(taken(), 2);
  EXPECT_EQ(pool.run(sweep_slots(channel, rig.layout, 1U << 31)).loads, 0);
}

TEST_F(SweepTest, ALeaseCostsOneRoundOfTheTableAndIsWaitedOut) {
  const device::Client worker = rig.worker(0);
  ASSERT_EQ(rig.claim(worker, 0, 4000), Status::kOk);
  worker.read<HeadRecord>(rig.layout.heads.at(0));
  rig.fence(worker);
  const Swept early = pool.run(sweep(manager));
  EXPECT_EQ(early.status, Status::kUnswept);
  EXPECT_EQ(early.loads, 2);
  EXPECT_EQ(taken(), 4000);
  pool.pass(kSweepWaitsFor);
  EXPECT_EQ(pool.run(sweep(manager)).freed, 4000);
}

class BusyLinkTest : public SweepTest {};

TEST_F(BusyLinkTest, AMillionBlocksAreFreeInTwoSeconds) {
  pool.round_trip = 40ms;
  pool.per_byte = 2800ns;
  const device::Client worker = rig.worker(0);
  for (uint32_t first = 0; first < 1'000'000; first += 4000) {
    ASSERT_EQ(rig.claim(worker, first, 4000), Status::kOk);
    rig.drain();
  }
  rig.fence(worker);
  const Instant fenced = pool.now();
  EXPECT_EQ(pool.run(sweep(manager)).status, Status::kOk);
  EXPECT_EQ(taken(), 0);
  EXPECT_LT(pool.now() - fenced, 2s);
  EXPECT_LT(pool.bytes_loaded, 64 << 10);
}

}  // namespace
}  // namespace tenure::control
