#include <gmock/gmock.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;
using testing::ElementsAre;

struct Bells {
  std::vector<std::optional<Head>> rung;
};

class MailboxTest : public testing::Test, public Bells, public Rig {
 protected:
  MailboxTest() : Rig({.ring = [this](std::optional<Head> head) { rung.push_back(head); }}) {}

  static Tenancy<Incarnation> tenancy(uint64_t number, Standing standing) {
    return {Incarnation{number}, standing};
  }
  Status fence_for_silence(uint64_t beat, DeviceTime now = kStart) const {
    return manager.at(now).command(Op::kFence, Fence{Incarnation{1}, beat, Head{3}, FenceCause::kSilence});
  }
  Status open_slot(uint64_t epoch) const {
    return agent.command(Op::kOpenSlot, SlotCommand{Epoch{epoch}, Slot{0}});
  }
  ReplyHeader probe(const Client& client) const { return client.load(layout.header.start, 8).header(); }

  Client agent = attach(3);
  Client alice = join(agent);
};

TEST_F(MailboxTest, NewDeviceAdmitsNoHostUntilItHasThePolicy) {
  unlink(options.memory.c_str());
  open();
  EXPECT_EQ(try_attach(0), kNotReady);
  start_admitting();
  EXPECT_EQ(try_attach(0), kOk);
}

TEST_F(MailboxTest, AttachFencesItsPredecessorAndClearsSlotsAndGrace) {
  ASSERT_EQ(claim(alice, 0, 4), kOk);
  ASSERT_EQ(agent.store(layout.heads.at(3) + offsetof(HeadRecord, grace_until), ~0ULL >> 1), kOk);
  attach(3);
  const HeadRecord head = record(3);
  EXPECT_EQ(head.tenancy, tenancy(2, Standing::kLive));
  EXPECT_THAT(std::vector({head.owned, head.stale, head.lost, head.fences}), ElementsAre(0, 4, 4, 1));
  EXPECT_EQ(head.grace_until, DeviceTime{});
  EXPECT_EQ(slot_record(3, 0).tenancy.standing(), Standing::kVacant);
  EXPECT_EQ(probe(alice).cause, FenceCause::kReattached);
  EXPECT_EQ(header().heads_seen, 4);
}

TEST_F(MailboxTest, RepeatedAttachIsHarmlessAndARivalsMisses) {
  const Attach command{record(3).tenancy, 77};
  for (int i = 0; i < 2; ++i) {
    const Reply reply = newcomer(3).send(Op::kAttach, bytes_of(command));
    ASSERT_EQ(reply.status(), kOk);
    EXPECT_EQ(read_as<Tenancy<Incarnation>>(reply.payload()), tenancy(2, Standing::kLive));
  }
  EXPECT_EQ(newcomer(3).command(Op::kAttach, Attach{command.expect, 78}), kMismatch);
  ASSERT_EQ(manager.command(Op::kFence, Fence{Incarnation{2}, 0, Head{3}, FenceCause::kOperator}), kOk);
  EXPECT_EQ(newcomer(3).command(Op::kAttach, command), kMismatch);
}

TEST_F(MailboxTest, BannedHeadCannotAttach) {
  set_policy(3, offsetof(PolicyRecord, banned), 1);
  EXPECT_EQ(try_attach(3), kBanned);
  EXPECT_EQ(record(3).tenancy, tenancy(1, Standing::kLive));
  set_policy(3, offsetof(PolicyRecord, banned), 0);
  EXPECT_EQ(try_attach(3), kOk);
}

TEST_F(MailboxTest, EachCommandHasItsOwnIssuers) {
  const Fence own{Incarnation{1}, 0, Head{3}, FenceCause::kOperator};
  for (const Client& other : {alice, manager}) {
    EXPECT_EQ(other.command(Op::kAttach, Attach{record(3).tenancy, 77}), kDenied);
  }
  for (const Client& other : {alice, manager, newcomer(3)}) {
    EXPECT_EQ(other.command(Op::kOpenSlot, SlotCommand{Epoch{1}, Slot{1}}), kDenied);
    EXPECT_EQ(fence_slot(other, alice), kDenied);
  }
  for (const Client& other : {alice, attach(4)}) EXPECT_EQ(other.command(Op::kFence, own), kDenied);
  EXPECT_EQ(newcomer(3).command(Op::kRing, Head{3}), kDenied);
  EXPECT_EQ(newcomer(3).command(Op::kFence, own), kOk);
}

TEST_F(MailboxTest, FencedPartiesAreAdmittedButEveryRequestIsRejected) {
  ASSERT_EQ(claim(alice, 0), kOk);
  ASSERT_EQ(fence(alice, FenceCause::kBan), kOk);
  for (const Client& late : {alice, agent, connect(alice.identity())}) {
    EXPECT_EQ(late.store(block(0), "x"), kFenced);
    EXPECT_EQ(late.load(block(0), 1).status(), kFenced);
    EXPECT_EQ(claim(late, 1), kFenced);
    EXPECT_EQ(late.swap(layout.homes.at(0), 0, 1), kFenced);
    EXPECT_EQ(late.command(Op::kRing, Head{3}), kFenced);
    EXPECT_EQ(probe(late).cause, FenceCause::kBan);
  }
  EXPECT_EQ(open_slot(2), kFenced);
}

TEST_F(MailboxTest, LateFenceSparesTheSuccessor) {
  attach(3);
  EXPECT_EQ(fence(alice), kOk);
  EXPECT_EQ(manager.command(Op::kFence, Fence{Incarnation{3}, 0, Head{3}, FenceCause::kBan}), kMismatch);
  EXPECT_EQ(record(3).tenancy, tenancy(2, Standing::kLive));
}

TEST_F(MailboxTest, FenceForSilenceNeedsTheSameBeatAndNoGrace) {
  ASSERT_EQ(agent.store(layout.heads.at(3) + offsetof(HeadRecord, beat), 5), kOk);
  const DeviceTime grace = kStart + 60s;
  ASSERT_EQ(
      agent.send_store(layout.heads.at(3) + offsetof(HeadRecord, grace_until), bytes_of(grace)).status(),
      kOk);
  EXPECT_EQ(fence_for_silence(5), kMismatch);
  EXPECT_EQ(fence_for_silence(4, grace), kMismatch);
  EXPECT_EQ(fence_for_silence(5, grace), kOk);
}

TEST_F(MailboxTest, HeadRecordTimesTheSweep) {
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  ASSERT_EQ(pass(manager, alice.offeree(), 2), kOk);
  ASSERT_EQ(fence(alice), kOk);
  EXPECT_EQ(record(3).lost, 3);
  EXPECT_EQ(record(3).fenced_at, kStart);
  ASSERT_EQ(release(manager.at(kStart + 1s), 0, 2), kOk);
  EXPECT_EQ(record(3).cleared_at, DeviceTime{});
  ASSERT_EQ(release(manager.at(kStart + 2s), 2), kOk);
  EXPECT_EQ(record(3).cleared_at, kStart + 2s);
}

TEST_F(MailboxTest, FenceRingsTheManagersAndTheHeadOnce) {
  ASSERT_EQ(alice.command(Op::kRing, Head{7}), kOk);
  ASSERT_EQ(fence(alice), kOk);
  ASSERT_EQ(fence(alice), kOk);
  EXPECT_THAT(rung, ElementsAre(Head{7}, std::nullopt, Head{3}));
}

TEST_F(MailboxTest, SlotIsReusedOnlyOnceFencedAndSwept) {
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  EXPECT_EQ(open_slot(1), kOk);
  EXPECT_EQ(open_slot(2), kMismatch);
  const Reply fenced = agent.send(Op::kFenceSlot, bytes_of(SlotCommand{Epoch{1}, Slot{0}}));
  EXPECT_EQ(read_as<SlotRecord>(fenced.payload()).owned, 2);
  EXPECT_EQ(probe(alice).cause, FenceCause::kWorkerGone);
  EXPECT_EQ(open_slot(2), kUnswept);
  ASSERT_EQ(release(agent, 0, 2), kOk);
  EXPECT_EQ(open_slot(1), kMismatch);
  EXPECT_EQ(open_slot(2), kOk);
  EXPECT_EQ(probe(alice).status, kFenced);
}

TEST_F(MailboxTest, LateSlotFenceSparesTheNextEpoch) {
  ASSERT_EQ(fence_slot(agent, alice), kOk);
  const Client next = join(agent);
  EXPECT_EQ(fence_slot(agent, alice), kOk);
  EXPECT_EQ(agent.command(Op::kFenceSlot, SlotCommand{Epoch{3}, Slot{0}}), kMismatch);
  EXPECT_EQ(claim(next, 0), kOk);
}

TEST_F(MailboxTest, AttachWaitsForTheLowBitsThatItWouldReuse) {
  ASSERT_EQ(claim(alice, 0), kOk);
  for (uint32_t i = 1; i < 1U << kIncarnationBits; ++i) {
    ASSERT_EQ(try_attach(3), kOk);
    if (i % 1024 == 0) drain();
  }
  // The last of them has low bits of 0, as an agent that never attached has.
  const Identity last{.incarnation = record(3).tenancy.number(), .head = Head{3}, .role = Role::kAgent};
  ASSERT_EQ(claim(join(connect(last)), 1), kOk);
  EXPECT_EQ(newcomer(3).load(block(1), 1).status(), kNotOwner);

  ASSERT_EQ(manager.swap(layout.heads.at(3) + offsetof(HeadRecord, swept), 0, 1), kOk);  // a false watershed
  EXPECT_EQ(try_attach(3), kUnswept);
  ASSERT_EQ(release(manager, 0), kOk);
  const Client heir = worker(3);
  EXPECT_EQ(heir.holder(), alice.holder());
  EXPECT_EQ(claim(alice, 0), kFenced);
  EXPECT_EQ(claim(heir, 0), kOk);
}

TEST_F(MailboxTest, NewConnectionReplacesOnlyItsOwnPurpose) {
  Identity bulk = alice.identity();
  bulk.purpose = Purpose::kBulk;
  const Client data = connect(bulk);
  EXPECT_EQ(probe(alice).status, kOk);
  const Client again = connect(alice.identity());
  EXPECT_EQ(claim(alice, 0), kReplaced);
  EXPECT_EQ(claim(again, 0), kOk);
  EXPECT_EQ(probe(data).status, kOk);
  connect(agent.identity());
  EXPECT_EQ(probe(agent).status, kOk);
}

TEST_F(MailboxTest, FencedWorkerCannotUnseatItsSuccessor) {
  const Client successor = worker(3);
  connect(alice.identity());
  EXPECT_EQ(claim(successor, 0), kOk);
}

TEST_F(MailboxTest, RevokedKeyIsRefusedOnOldConnectionsAndNew) {
  const Client waiting = newcomer(3);
  set_policy(3, offsetof(PolicyRecord, key_floor), 1);
  EXPECT_EQ(claim(alice, 0), kBadKey);
  EXPECT_EQ(waiting.command(Op::kAttach, Attach{record(3).tenancy, 77}), kBadKey);
  EXPECT_EQ(admit(agent.identity()).status, kBadKey);
  EXPECT_EQ(admit({.key_generation = 1, .head = Head{3}, .role = Role::kAgent}).status, kOk);
}

TEST_F(MailboxTest, OnlyThoseWithNoIncarnationMayLeaveTheDeviceUnnamed) {
  const auto status_with = [&](const Client& client, uint64_t id) {
    Identity identity = client.identity();
    identity.device = DeviceId{id};
    return device->admit(Lane{}, identity, kStart).status;
  };
  for (const Client& client : {manager, newcomer(3)}) EXPECT_EQ(status_with(client, 0), kOk);
  for (const Client& client : {agent, alice}) EXPECT_EQ(status_with(client, 0), kWrongDevice);
  for (const Client& client : {manager, newcomer(3), alice}) EXPECT_EQ(status_with(client, 99), kWrongDevice);
}

}  // namespace
}  // namespace tenure::device
