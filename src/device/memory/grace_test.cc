#include "core/protocol/grace.h"

#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

TEST(Grace, IsCutToItsLimitHoweverMuchIsAskedFor) {
  Rig rig;
  const Address grace = rig.layout.heads.at(0) + offsetof(HeadRecord, grace_until);
  ASSERT_EQ(rig.attach(0).send_store(grace, bytes_of(kStart + 24h)).status(), Status::kOk);
  EXPECT_EQ(rig.record(0).grace_until, kStart + kGrace);
}

TEST(Grace, IsLengthenedByAWorkerAndShortenedOnlyByTheAgent) {
  Rig rig;
  const Address grace = rig.layout.heads.at(0) + offsetof(HeadRecord, grace_until);
  const Client agent = rig.attach(0);
  const Client worker = rig.join(agent);
  const auto after_asking = [&](const Client& client, Duration length) {
    EXPECT_EQ(client.send_store(grace, bytes_of(kStart + length)).status(), Status::kOk);
    return rig.record(0).grace_until - kStart;
  };
  EXPECT_EQ(after_asking(agent, kGrace), kGrace);
  EXPECT_EQ(after_asking(worker, kGraceStep), kGrace);
  EXPECT_EQ(after_asking(agent, 1s), 1s);
  EXPECT_EQ(after_asking(worker, kGraceStep), kGraceStep);
  EXPECT_EQ(after_asking(worker, 24h), kGrace);
}

TEST(Grace, GoesToEveryHostWhileTheServerCanLetNobodyIn) {
  Rig rig;
  rig.attach(0);
  const Fence silent{Incarnation{1}, 0, Head{0}, FenceCause::kSilence};
  rig.device->note_shut_out(kStart);
  rig.manager.now += 2s;
  EXPECT_EQ(rig.manager.command(Op::kFence, silent), Status::kMismatch);
  rig.manager.now += 1s;
  EXPECT_EQ(rig.manager.command(Op::kFence, silent), Status::kOk);
}

TEST(Grace, GoesToHostsThatHaveNotFollowedAMoveWhenAManagerHas) {
  Rig rig({.server = ServerName{1}});
  rig.answer_start();
  rig.attach(0);
  const Identity follower = rig.attach(1).identity();
  rig.open(kStart + 1s);
  EXPECT_EQ(rig.record(0).grace_until, DeviceTime());

  rig.options.server = ServerName{2};
  rig.device.reset();
  rig.device.emplace(rig.options, kStart + 2s);
  Client agent = rig.connect(follower);
  agent.now = kStart + 3s;
  ASSERT_EQ(
      agent.send_store(rig.layout.heads.at(1) + offsetof(HeadRecord, beat), bytes_of(uint64_t{1})).status(),
      Status::kOk);
  for (const Duration start : {100s, 110s}) {
    rig.open(kStart + start);
    EXPECT_EQ(rig.record(0).grace_until, kStart + 100s + kGrace);
    EXPECT_EQ(rig.record(1).grace_until, DeviceTime());
  }
}

}  // namespace
}  // namespace tenure::device
