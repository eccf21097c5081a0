#include "control/pool/sweep.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::control {
namespace {

class SweepTest : public testing::Test {
 protected:
  static constexpr uint32_t kSegments = 2000;

  Channel channel_of(const device::Client& client) {
    return {pool, pool.sites[0].endpoint, {client.identity()}};
  }
  Task<Swept> sweep(Channel& channel, Start start) {
    const Heads heads = co_await read_heads(channel, rig.layout);
    const Swept swept = co_await sweep_heads(channel, rig.layout, heads, start);
    co_return swept;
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

TEST_F(SweepTest, OnePassFreesEveryFencedIncarnationAndNothingElse) {
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 600), Status::kOk);
  ASSERT_EQ(rig.claim(rig.worker(0), rig.layout.blocks - 7, 7), Status::kOk);
  ASSERT_EQ(rig.claim(rig.worker(0), 600, 3), Status::kOk);
  const device::Client other = rig.attach(1023);
  ASSERT_EQ(rig.pass(rig.manager, other.offeree(), 5000, 2), Status::kOk);
  rig.fence(other);

  const Swept swept = pool.run(sweep(manager, {0.9}));
  EXPECT_EQ(swept.status, Status::kOk);
  EXPECT_EQ(swept.freed, 609);
  EXPECT_EQ(swept.segments_read, 4);
  EXPECT_EQ(taken(), 3);
  EXPECT_EQ(rig.record(0).swept, Incarnation{2});
  EXPECT_EQ(rig.record(1023).swept, Incarnation{1});
  EXPECT_EQ(rig.header().rejections, 0);
}

class TwoSweepers : public SweepTest, public testing::WithParamInterface<Start> {};
INSTANTIATE_TEST_SUITE_P(FromTheMiddleOrTheEnd, TwoSweepers, testing::Values(Start{0.5}, start_of(1, 2)));

TEST_P(TwoSweepers, ShareTheTable) {
  const device::Client worker = rig.worker(3);
  claim_in_every_segment(worker, 0);
  rig.fence(worker);
  Channel second = channel_of(rig.manager);
  Task<Swept> under_way = sweep(second, GetParam());
  const Swept one = pool.run(sweep(manager, {}));
  const Swept two = pool.run(std::move(under_way));
  EXPECT_EQ(one.freed + two.freed, kSegments);
  EXPECT_LT(one.segments_read + two.segments_read, kSegments * 3 / 2);
}

TEST_F(SweepTest, ASweeperThatComesLateReadsOnlyWhatIsLeft) {
  claim_in_every_segment(rig.worker(1), 1);
  const device::Client worker = rig.worker(3);
  claim_in_every_segment(worker, 0);
  rig.fence(worker);
  Channel second = channel_of(rig.manager);
  const Task<Swept> early = sweep(second, start_of(1, 2));
  while (taken() > kSegments * 7 / 4) pool.pass(TestPool::kRoundTrip);
  second.shut(Status::kBroken, FenceCause::kNone);
  const BlockCount left = taken() - kSegments;
  const Swept late = pool.run(sweep(manager, start_of(0, 2)));
  EXPECT_EQ(late.freed, left);
  EXPECT_LT(late.segments_read, kSegments);
}

TEST_F(SweepTest, AMarkRaisedTooEarlyHidesNothing) {
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 5), Status::kOk);
  ASSERT_EQ(rig.attach(0).swap(rig.layout.heads.at(0) + offsetof(HeadRecord, swept), 0, 1), Status::kOk);
  EXPECT_EQ(pool.run(sweep(manager, {})).freed, 5);
}

TEST_F(SweepTest, ABrokenPassRaisesNoMark) {
  const device::Client worker = rig.worker(0);
  claim_in_every_segment(worker, 0);
  rig.fence(worker);
  Task<Swept> under_way = sweep(manager, {});
  while (taken() == kSegments) pool.pass(TestPool::kRoundTrip);
  pool.down[0] = true;
  const Runtime::Timer heal = pool.after(10ms, [this] { pool.down[0] = false; });
  EXPECT_EQ(pool.run(std::move(under_way)).status, Status::kBroken);
  EXPECT_EQ(rig.record(0).swept, Incarnation{0});
  EXPECT_EQ(pool.run(sweep(manager, {})).status, Status::kOk);
  EXPECT_EQ(taken(), 0);
}

TEST_F(SweepTest, SweepsOnlyTheNamedSlots) {
  const device::Client agent = rig.attach(0);
  const device::Client dead = rig.join(agent, 31);
  ASSERT_EQ(rig.claim(rig.join(agent, 0), 0, 2), Status::kOk);
  ASSERT_EQ(rig.claim(dead, 2, 4), Status::kOk);
  device::Rig::fence_slot(agent, dead);
  Channel channel = channel_of(agent);
  EXPECT_EQ(pool.run(sweep_slots(channel, rig.layout, 1U << 31, {})).freed, 4);
  EXPECT_EQ(taken(), 2);
  EXPECT_EQ(pool.run(sweep_slots(channel, rig.layout, 1U << 31, {})).segments_read, 0);
}

}  // namespace
}  // namespace tenure::control
