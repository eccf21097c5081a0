#include "core/protocol/sweep.h"

#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

class SweepStepTest : public testing::Test {
 protected:
  SweepStepTest() {
    EXPECT_EQ(rig.claim(living, 0, 10), Status::kOk);
    for (const uint32_t first : {10, 3010}) EXPECT_EQ(rig.claim(dead, first, 3000), Status::kOk);
    rig.fence(dead);
    rig.drain();
  }

  static Reply step(const Client& by, Stale kind = Stale::kOfIncarnations) {
    return by.send(Op::kSweep, bytes_of(SweepStep{kind}));
  }
  static BlockCount freed(const Reply& reply) { return read_all<BlockCount>(reply.payload()).at(0); }

  Rig rig{{.blocks = 8000}};
  Client agent = rig.attach(1);
  Client living = rig.join(agent);
  Client dead_agent = rig.attach(2);
  Client dead = rig.join(dead_agent);
};

TEST_F(SweepStepTest, FreesOneBatchAtMostAndNothingUntilItIsAskedAgain) {
  const BlockCount first = freed(step(rig.manager));
  EXPECT_EQ(first, SweepStep::kMostWords - 10);
  rig.open(kStart + 1h);
  while (rig.device->tend_memory(kStart + 1h)) continue;
  EXPECT_EQ(rig.record(2).stale, 6000 - first);
  EXPECT_EQ(freed(step(rig.manager)), 6000 - first);
  EXPECT_EQ(freed(step(rig.manager)), 0);
  EXPECT_EQ(rig.header().free, 7990);
  EXPECT_EQ(rig.disagreement(), "");
}

TEST_F(SweepStepTest, LogsEachWordAsTheSweepersOwnCas) {
  BlockCount unlogged = freed(step(agent));
  ASSERT_GT(unlogged, 0);
  for (const log::Record& record : rig.drain()) {
    EXPECT_EQ(record.role, Role::kAgent);
    EXPECT_EQ(record.head, Head{1});
    if (record.op != Op::kCas) continue;
    EXPECT_EQ(record.before, dead.holder());
    unlogged -= record.length;
  }
  EXPECT_EQ(unlogged, 0);
}

TEST_F(SweepStepTest, IsOnlyForManagersAndLiveAgents) {
  EXPECT_EQ(step(living).status(), Status::kDenied);
  EXPECT_EQ(step(rig.newcomer(3)).status(), Status::kDenied);
  EXPECT_EQ(step(dead_agent).status(), Status::kFenced);
  EXPECT_EQ(rig.record(2).stale, 6000);
  EXPECT_EQ(rig.header().rejections, 3);
}

TEST_F(SweepStepTest, AStepForSlotsFreesOnlyFencedSlots) {
  EXPECT_EQ(freed(step(agent, Stale::kOfSlots)), 0);
  Rig::fence_slot(agent, living);
  EXPECT_EQ(freed(step(agent, Stale::kOfSlots)), 10);
  EXPECT_EQ(rig.record(2).stale, 6000);
}

TEST_F(SweepStepTest, AMalformedStepFreesNothing) {
  EXPECT_EQ(step(rig.manager, Stale{2}).status(), Status::kBadRequest);
  EXPECT_EQ(rig.manager.command(Op::kSweep, SweepStep{.zero = {1}}), Status::kBadRequest);
  EXPECT_EQ(rig.manager.send(Op::kSweep, {}).status(), Status::kBadRequest);
  EXPECT_EQ(rig.record(2).stale, 6000);
}

}  // namespace
}  // namespace tenure::device
