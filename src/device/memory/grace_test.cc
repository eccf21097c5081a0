#include "core/protocol/grace.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/protocol/sweep.h"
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
    EXPECT_EQ(rig.record(0).grace_until, excuse_from(kStart + 100s));
    EXPECT_EQ(rig.record(1).grace_until, DeviceTime());
  }
}

TEST(Grace, GoesToEveryHostOnceWhenAManagerReachesARunningServerAtANewAddress) {
  Rig rig({.server = ServerName{1}});
  rig.answer_start();
  rig.attach(0);
  const auto after_dialling = [&](uint64_t name) {
    rig.manager.now += 1s;
    EXPECT_EQ(rig.manager.store(rig.layout.header.start + DeviceFile::kDialledOffset, name), Status::kOk);
    return rig.record(0).grace_until;
  };
  EXPECT_EQ(after_dialling(1), DeviceTime());
  EXPECT_EQ(after_dialling(3), excuse_from(kStart + 2s));
  EXPECT_EQ(after_dialling(3), excuse_from(kStart + 2s));
}

TEST(Grace, BeginsWhenAManagerFollowsThoughTheServerRestartedWithItsAddressLongBefore) {
  Rig rig({.server = ServerName{1}});
  rig.answer_start();
  rig.attach(0);
  rig.options.server = ServerName{3};
  rig.open(kStart + 1s);
  rig.manager.now = kStart + 100s;
  ASSERT_EQ(rig.manager.store(rig.layout.header.start + DeviceFile::kDialledOffset, 3), Status::kOk);
  EXPECT_LE(rig.record(0).grace_until, kStart + 100s + kGrace);
  EXPECT_GT(rig.record(0).grace_until, kStart + 100s + kGrace - 17ms);
}

// A known issue. A beat does not say at which address it reached the server.
TEST(Grace, ExpectedToFailGoesToNoHostThatFollowedBeforeTheManagers) {
  Rig rig({.server = ServerName{1}});
  rig.answer_start();
  const Identity follower = rig.attach(0).identity();
  rig.options.server = ServerName{3};
  rig.device.reset();
  rig.device.emplace(rig.options, kStart + 1s);
  const Address beat = rig.layout.heads.at(0) + offsetof(HeadRecord, beat);
  ASSERT_EQ(rig.connect(follower).at(kStart + 2s).store(beat, 1), Status::kOk);
  rig.open(kStart + 3s);
  ASSERT_EQ(rig.record(0).grace_until, DeviceTime());
  ASSERT_EQ(rig.manager.store(rig.layout.header.start + DeviceFile::kDialledOffset, 3), Status::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig.record(0).grace_until, DeviceTime()), "");
}

TEST(StandIn, LoadsNoHintWhileTheDeviceWaitsForThePolicy) {
  Rig rig({.server = ServerName{1}, .members = first_members(1)});
  rig.answer_start();
  const Identity stand_in = Credential{rig.worker(0).identity()}.for_purpose(Purpose::kWatch).identity;
  const Range hint{rig.layout.cache_hints.start,
                   raw(rig.layout.cache_hints.at(1)) - raw(rig.layout.cache_hints.start)};
  ASSERT_EQ(rig.connect(stand_in).command(Op::kLoad, hint), Status::kOk);
  rig.open();
  EXPECT_NE(rig.connect(stand_in).command(Op::kLoad, hint), Status::kOk);
}

class StoppedAgent : public testing::Test {
 protected:
  StoppedAgent() {
    EXPECT_EQ(rig.claim(worker, 0, 3), Status::kOk);
    set_grace(kStart + kGraceStep);
  }
  void set_grace(DeviceTime until) const {
    const Address grace = rig.layout.heads.at(0) + offsetof(HeadRecord, grace_until);
    EXPECT_EQ(agent.send_store(grace, bytes_of(until)).status(), Status::kOk);
  }
  bool is_fenced_after(Duration silence) {
    rig.manager.now = kStart + silence;
    return rig.manager.command(Op::kFence, Fence{Incarnation{1}, 0, Head{0}, FenceCause::kSilence}) ==
           Status::kOk;
  }

  bool is_connected = true;
  Rig rig{{.has_worker = [this](Head, Incarnation) { return is_connected; }}};
  Client agent = rig.attach(0);
  Client worker = rig.join(agent);
  Client sibling =
      rig.connect(Credential{rig.join(agent, 1).identity()}.for_purpose(Purpose::kWatch).identity);
};

TEST_F(StoppedAgent, HasItsWholeGraceIfASilentWorkerIsStillConnected) {
  for (Duration silence = 1s; silence < kGrace; silence += 1s) EXPECT_FALSE(is_fenced_after(silence));
  EXPECT_TRUE(is_fenced_after(kGrace));
}

TEST_F(StoppedAgent, LosesTheRestOfItOnceThatWorkerHangsUp) {
  EXPECT_FALSE(is_fenced_after(kGraceStep));
  is_connected = false;
  EXPECT_TRUE(is_fenced_after(2 * kGraceStep));
}

TEST_F(StoppedAgent, MayFenceThatWorkerIfItComesBackWithAnOlderRunFolder) {
  EXPECT_FALSE(is_fenced_after(kGraceStep));
  Client successor = rig.newcomer(0);
  successor.now = kStart + kGraceStep;
  EXPECT_EQ(successor.command(Op::kFence, Fence{Incarnation{1}, 0, Head{0}, FenceCause::kSilence}),
            Status::kOk);
}

TEST_F(StoppedAgent, MayDoSoThoughItHadAskedForItsWholeGrace) {
  set_grace(kStart + kGrace);
  Client successor = rig.newcomer(0);
  successor.now = kStart + kGraceStep;
  EXPECT_EQ(successor.command(Op::kFence, Fence{Incarnation{1}, 0, Head{0}, FenceCause::kSilence}),
            Status::kOk);
}

TEST_F(StoppedAgent, HasNoMoreThanItAskedForIfItsWorkersHaveHungUp) {
  is_connected = false;
  EXPECT_TRUE(is_fenced_after(kGraceStep));
}

TEST_F(StoppedAgent, HasItsWholeGraceIfAnEarlierServerHadTheWorkersConnections) {
  is_connected = false;
  rig.open(kStart + 1s);
  EXPECT_FALSE(is_fenced_after(kGraceStep));
  EXPECT_TRUE(is_fenced_after(kGrace));
}

TEST_F(StoppedAgent, HasItTooIfASiblingHasBeatenSinceAndThenHungUp) {
  is_connected = false;
  rig.open(kStart + 1s);
  const Address beat = rig.layout.heads.at(0) + offsetof(HeadRecord, beat);
  ASSERT_EQ(rig.connect(sibling.identity()).at(kStart + 2s).store(beat, 0), Status::kOk);
  EXPECT_FALSE(is_fenced_after(2 * kGraceStep));
  EXPECT_TRUE(is_fenced_after(2s + kGrace));
}

TEST_F(StoppedAgent, HasNoMoreIfTheHolderItselfHasBeatenSinceAndThenHungUp) {
  is_connected = false;
  rig.open(kStart + 1s);
  const Client stand_in = rig.connect(Credential{worker.identity()}.for_purpose(Purpose::kWatch).identity);
  ASSERT_EQ(stand_in.at(kStart + 2s).store(rig.layout.heads.at(0) + offsetof(HeadRecord, beat), 0),
            Status::kOk);
  EXPECT_TRUE(is_fenced_after(2 * kGraceStep));
}

TEST_F(StoppedAgent, HasNoGraceOnceItIsBack) {
  set_grace({});
  EXPECT_TRUE(is_fenced_after(3s));
}

TEST_F(StoppedAgent, SeemsStoppedHoweverLateAWorkersBeatIs) {
  sibling.now += 20s;
  ASSERT_EQ(sibling.store(rig.layout.heads.at(0) + offsetof(HeadRecord, beat), 1), Status::kOk);
  EXPECT_TRUE(has_stopped_agent(rig.record(0)));
}

TEST_F(StoppedAgent, LeavesItToAWorkerToFenceAndSweepAnotherUntilItIsBack) {
  set_grace({});
  EXPECT_EQ(Rig::fence_slot(sibling, worker), Status::kMismatch);
  set_grace(kStart + kGraceStep);
  ASSERT_EQ(Rig::fence_slot(sibling, worker), Status::kOk);
  EXPECT_EQ(sibling.command(Op::kSweep, SweepStep{Stale::kOfSlots}), Status::kOk);
  EXPECT_EQ(rig.record(0).owned, 0);
  EXPECT_EQ(rig.header().rejections, 0);
}

}  // namespace
}  // namespace tenure::device
