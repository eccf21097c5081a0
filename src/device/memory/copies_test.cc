// Twins and rollbacks, as the device meets them in greetings.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "core/base/system.h"
#include "core/protocol/rest.h"
#include "core/protocol/testimony.h"
#include "device/memory/testing.h"
#include "device/memory/testing_image.h"

namespace tenure::device {
namespace {

// What a channel keeps. Copying it is copying its process.
struct Party {
  Admission dial(Rig& rig, DeviceTime began) {
    Admission admission = rig.device->admit(Lane{}, identity, began, {greeting, began});
    if (admission.status != Status::kOk) return admission;
    greeting.last = {admission.welcome.token};
    greeting.milestone = admission.welcome.milestone;
    link = {&*rig.device, admission.session, Lane{}, began};
    return admission;
  }
  Status claim(Rig& rig, uint32_t block) {
    ++greeting.last.requests;
    return rig.claim(link, block);
  }
  Status beat(Rig& rig, DeviceTime now) {
    ++greeting.last.requests;
    const Address beat = rig.layout.heads.at(raw(identity.head)) + offsetof(HeadRecord, beat);
    const Reply reply = link.at(now).send_store(beat, bytes_of(now));
    if (reply.status() == Status::kOk) greeting.milestone = read_as<Milestone>(reply.payload());
    return reply.status();
  }

  Identity identity;
  Greeting greeting{.exclusive = 1};
  Client link;
};

class Copies : public testing::Test {
 protected:
  Copies() {
    const Client attached = rig_.attach(0);
    agent_.identity = attached.identity();
    agent_.identity.purpose = Purpose::kWatch;
    worker_.identity = rig_.join(attached).identity();
  }

  DeviceTime later() { return now_ += 1ms; }
  Status dial(Party& party) { return party.dial(rig_, later()).status; }
  bool was_fenced_as_a_copy() const {
    const HeadRecord record = rig_.record(0);
    return record.tenancy.standing() == Standing::kFenced && record.cause == raw(FenceCause::kCopied);
  }

  Rig rig_;
  Party agent_;
  Party worker_;
  DeviceTime now_ = kStart;
};

TEST_F(Copies, TwoWorkersThatWereGivenOneSlotEndItsIncarnation) {
  Party twin = worker_;
  ASSERT_EQ(dial(worker_), Status::kOk);
  ASSERT_EQ(worker_.claim(rig_, 0), Status::kOk);
  EXPECT_EQ(twin.dial(rig_, later()).cause, FenceCause::kCopied);
  EXPECT_TRUE(was_fenced_as_a_copy());
  EXPECT_EQ(worker_.claim(rig_, 1), Status::kFenced);
  EXPECT_EQ(rig_.disagreement(), "");
}

TEST_F(Copies, ACopyIsFoundAtOnceIfTheOriginalHasGoneOnEvenAcrossARestart) {
  dial(worker_);
  worker_.claim(rig_, 0);
  Party copy = worker_;
  worker_.claim(rig_, 1);
  rig_.open(later());
  EXPECT_EQ(dial(copy), Status::kFenced);
  EXPECT_TRUE(was_fenced_as_a_copy());
}

TEST_F(Copies, AnOriginalThatWasIdleRunsNothingOnceItsCopyHasConnected) {
  dial(worker_);
  Party copy = worker_;
  ASSERT_EQ(dial(copy), Status::kOk);
  ASSERT_EQ(copy.claim(rig_, 0), Status::kOk);
  EXPECT_EQ(worker_.claim(rig_, 1), Status::kReplaced);
  EXPECT_EQ(dial(worker_), Status::kFenced);
  EXPECT_TRUE(was_fenced_as_a_copy());
}

TEST_F(Copies, LostWelcomesLostRequestsAndLateDialsShowNoTwin) {
  dial(worker_);
  worker_.claim(rig_, 0);
  ++worker_.greeting.last.requests;
  Party given_up = worker_;
  const DeviceTime long_ago = later();
  for (int lost = 0; lost < 3; ++lost) ASSERT_EQ(Party(worker_).dial(rig_, later()).status, Status::kOk);
  ASSERT_EQ(dial(worker_), Status::kOk);
  ASSERT_EQ(worker_.claim(rig_, 1), Status::kOk);
  EXPECT_EQ(given_up.dial(rig_, long_ago).status, Status::kReplaced);
  EXPECT_EQ(worker_.claim(rig_, 2), Status::kOk);
}

TEST_F(Copies, ASlotsNextWorkerStartsAfresh) {
  dial(worker_);
  ++worker_.greeting.last.requests;
  worker_.link.load(rig_.layout.header.start, 8);
  const Client agent = rig_.connect(agent_.identity);
  Rig::fence_slot(agent, worker_.link);
  Party next{rig_.join(agent).identity()};
  EXPECT_EQ(dial(next), Status::kOk);
}

TEST_F(Copies, AnAgentMayResumeUnlessItsPredecessorLives) {
  Party resumed = agent_;
  dial(agent_);
  agent_.beat(rig_, later());
  ASSERT_EQ(dial(resumed), Status::kOk);
  ASSERT_EQ(resumed.beat(rig_, later()), Status::kOk);
  EXPECT_EQ(agent_.beat(rig_, later()), Status::kReplaced);
  EXPECT_EQ(dial(agent_), Status::kFenced);
  EXPECT_TRUE(was_fenced_as_a_copy());
}

TEST_F(Copies, WhatComesLateOnALinkThatWasGivenUpIsNoRejection) {
  dial(agent_);
  dial(worker_);
  Party agents_old = agent_;
  Party workers_old = worker_;
  ASSERT_EQ(dial(agent_), Status::kOk);
  ASSERT_EQ(dial(worker_), Status::kOk);
  EXPECT_EQ(agents_old.beat(rig_, later()), Status::kReplaced);
  EXPECT_EQ(workers_old.claim(rig_, 0), Status::kReplaced);
  EXPECT_EQ(rig_.header().rejections, 0);
}

TEST_F(Copies, AfterARestartWorkersWaitForAnAgentsMilestoneOrASecond) {
  dial(agent_);
  dial(worker_);
  agent_.beat(rig_, later());
  rig_.open(later());
  EXPECT_EQ(dial(worker_), Status::kBroken);
  ASSERT_EQ(dial(agent_), Status::kOk);
  EXPECT_EQ(dial(worker_), Status::kOk);
  rig_.open(later());
  EXPECT_EQ(dial(worker_), Status::kBroken);
  now_ += 1s;
  EXPECT_EQ(dial(worker_), Status::kOk);
}

TEST_F(Copies, MemoryFromBeforeTheFirstBeatIsInDoubtTooButHoldsUpNoWorker) {
  EXPECT_LT(rig_.header().in_doubt_until, now_);
  rig_.open(later());
  EXPECT_GT(rig_.header().in_doubt_until, now_);
  EXPECT_EQ(dial(worker_), Status::kOk);
}

TEST_F(Copies, AnAgentThatHadLongStoppedBeatingEndsNoDoubt) {
  Party other{rig_.attach(1).identity()};
  other.identity.purpose = Purpose::kWatch;
  dial(other);
  dial(agent_);
  agent_.beat(rig_, later());
  now_ += 1s;
  other.beat(rig_, later());
  rig_.open(later());
  ASSERT_EQ(dial(agent_), Status::kOk);
  EXPECT_NE(rig_.header().in_doubt_until, DeviceTime());
  ASSERT_EQ(dial(other), Status::kOk);
  EXPECT_EQ(rig_.header().in_doubt_until, DeviceTime());
}

TEST_F(Copies, TheDoubtEndsOnceMostOfTheAgentsThatWereBeatingHaveShownAMilestone) {
  std::array agents{agent_, Party{rig_.attach(1).identity()}, Party{rig_.attach(2).identity()}};
  for (Party& agent : agents) {
    agent.identity.purpose = Purpose::kWatch;
    dial(agent);
    agent.beat(rig_, later());
  }
  rig_.open(later());
  dial(agents[0]);
  EXPECT_NE(rig_.header().in_doubt_until, DeviceTime());
  dial(agents[2]);
  EXPECT_EQ(rig_.header().in_doubt_until, DeviceTime());
}

TEST_F(Copies, AMilestoneFromBeforeAChangeOfKeysEndsTheDoubt) {
  dial(agent_);
  agent_.beat(rig_, later());
  rig_.options.milestone_key.fill(7);
  rig_.open(later());
  ASSERT_EQ(dial(agent_), Status::kOk);
  EXPECT_EQ(rig_.header().in_doubt_until, DeviceTime());
}

TEST_F(Copies, TheWaitForAMilestoneBeginsWithTheFirstConnection) {
  dial(agent_);
  agent_.beat(rig_, later());
  rig_.device.emplace(rig_.options, later());
  now_ += 5s;
  EXPECT_EQ(dial(worker_), Status::kBroken);
}

// A worker that counts its answers, and a copy of the memory that no milestone can tell from the latest.
class LostAnswers : public Copies {
 protected:
  LostAnswers() {
    bulk_.identity = worker_.identity;
    bulk_.identity.purpose = Purpose::kBulk;
    redial(worker_);
    redial(bulk_);
  }
  Admission redial(Party& party) {
    party.greeting.counts_answers = 1;
    party.greeting.claims_answers = answers_[0];
    party.greeting.bulk_answers = answers_[1];
    return party.dial(rig_, later());
  }
  void ask(Party& party, bool is_heard = true) {
    ++party.greeting.last.requests;
    const uint16_t counted = party.link.load(rig_.layout.header.start, 8).header().counted;
    if (is_heard) answers_.at(raw(party.identity.purpose)) += counted;
  }
  void put_back(const Image& copy) {
    rig_.device.reset();
    copy.write_pieces(rig_.options.memory);
    rig_.open(later());
  }

  Party bulk_;
  std::array<uint32_t, 2> answers_{};
};

TEST_F(LostAnswers, OfEitherChannelEndTheirIncarnationAndNoOther) {
  rig_.attach(1);
  const Image copy(rig_.options.memory);
  ask(worker_);
  put_back(copy);
  const Admission admission = redial(bulk_);
  EXPECT_EQ(std::pair(admission.status, admission.cause),
            std::pair(Status::kFenced, FenceCause::kDeviceLost));
  EXPECT_EQ(rig_.record(0).tenancy.standing(), Standing::kFenced);
  EXPECT_TRUE(rig_.record(1).tenancy.is_live());
  EXPECT_FALSE(rig_.device->is_rolled_back());
}

TEST_F(LostAnswers, AreNotMadeUpForByThoseThatNeverArrived) {
  for (int request = 0; request < 3; ++request) ask(worker_, false);
  ASSERT_EQ(redial(worker_).status, Status::kOk);
  const Image copy(rig_.options.memory);
  ask(worker_);
  put_back(copy);
  EXPECT_EQ(redial(worker_).status, Status::kFenced);
}

TEST_F(LostAnswers, AreNotSeenInARestartOrInACountThatWraps) {
  ask(worker_);
  ask(bulk_, false);
  rig_.open(later());
  EXPECT_EQ(redial(bulk_).status, Status::kOk);
  EXPECT_EQ(redial(worker_).status, Status::kOk);
  Rig::fence_slot(rig_.connect(agent_.identity), worker_.link);
  worker_ = {rig_.join(rig_.connect(agent_.identity)).identity()};
  worker_.identity.purpose = Purpose::kClaims;
  answers_ = {(1U << kAnswerBits) - 1, 0};
  EXPECT_EQ(redial(worker_).status, Status::kOk);
  ask(worker_);
  ask(worker_);
  EXPECT_EQ(redial(worker_).status, Status::kOk);
}

// The same worker, with an agent that shows its file.
class Testifying : public LostAnswers {
 protected:
  Testifying() {
    file_.begin(worker_.identity);
    testify();
  }
  Status testify() {
    for (const Party* party : {&worker_, &bulk_}) {
      const Purpose purpose = party->identity.purpose;
      file_.note(purpose, {party->greeting.last.token, answers_.at(raw(purpose))});
    }
    return rig_.connect(agent_.identity).send(Op::kTestify, bytes_of(file_.read())).status();
  }

  Testimony file_;
};

TEST_F(Testifying, NoOtherLinkOfAWorkerLoadsDataBeforeIt) {
  ask(worker_);
  rig_.open(later());
  Client watch = rig_.connect(Credential{worker_.identity}.for_purpose(Purpose::kWatch).identity);
  watch.now = now_ + 1min;
  EXPECT_EQ(watch.load(block(1000), 1).status(), Status::kReplaced);
  ASSERT_EQ(testify(), Status::kOk);
  EXPECT_EQ(watch.load(block(1000), 1).status(), Status::kNotOwner);
}

TEST_F(Testifying, AfterARestartWorkersAndSlotsWaitForItAndLoseNothing) {
  ask(worker_);
  ask(bulk_, false);
  rig_.open(later());
  EXPECT_EQ(redial(worker_).status, Status::kBroken);
  now_ += 1min;
  EXPECT_EQ(redial(worker_).status, Status::kAgentAwaited);
  const Client agent = rig_.connect(agent_.identity);
  const SlotCommand next{Epoch{1}, Slot{1}};
  EXPECT_EQ(agent.send(Op::kOpenSlot, bytes_of(next)).status(), Status::kAgentAwaited);
  ASSERT_EQ(testify(), Status::kOk);
  EXPECT_EQ(redial(worker_).status, Status::kOk);
  EXPECT_EQ(agent.send(Op::kOpenSlot, bytes_of(next)).status(), Status::kOk);
}

TEST_F(Testifying, ALostAnswerEndsTheIncarnationThoughItsSlotHasBeenFencedSince) {
  const Image copy(rig_.options.memory);
  ask(bulk_);
  put_back(copy);
  Rig::fence_slot(rig_.connect(agent_.identity), worker_.link);
  EXPECT_EQ(testify(), Status::kFenced);
  EXPECT_EQ(rig_.record(0).cause, raw(FenceCause::kDeviceLost));
}

TEST_F(Testifying, ALostLinkShowsThoughTheCopysCountIsAsHigh) {
  ask(bulk_, false);
  const Image copy(rig_.options.memory);
  redial(bulk_);
  ask(bulk_);
  put_back(copy);
  EXPECT_EQ(testify(), Status::kFenced);
}

TEST_F(Testifying, ALostFenceIsMadeAgain) {
  file_.note_fence();
  EXPECT_EQ(testify(), Status::kFenced);
}

TEST_F(Testifying, ALostEpochEndsTheIncarnationAndAnEarlierOneDoesNot) {
  ask(worker_);
  const Client agent = rig_.connect(agent_.identity);
  Rig::fence_slot(agent, worker_.link);
  file_.note_fence();
  EXPECT_EQ(testify(), Status::kOk);
  const Image copy(rig_.options.memory);
  const Identity next = rig_.join(agent).identity();
  EXPECT_EQ(testify(), Status::kOk);
  put_back(copy);
  file_.begin(next);
  EXPECT_EQ(testify(), Status::kFenced);
}

TEST_F(Testifying, IsForAgentsAndForSlotsThatExist) {
  EXPECT_EQ(worker_.link.send(Op::kTestify, bytes_of(file_)).status(), Status::kDenied);
  file_.slot = kMaxSlots;
  EXPECT_EQ(testify(), Status::kBadRequest);
}

TEST_F(Copies, AnAgentThatRestedDoesNotEndTheDoubt) {
  for (const Duration rest : {0s, 2s}) {
    dial(agent_);
    agent_.beat(rig_, later());
    ++agent_.greeting.last.requests;
    agent_.link.store(rig_.layout.heads.at(0) + offsetof(HeadRecord, beat), beat_value(1, rest));
    rig_.open(later());
    ASSERT_EQ(dial(agent_), Status::kOk);
    EXPECT_EQ(rig_.header().in_doubt_until == DeviceTime(), rest == 0s);
  }
}

class Rollback : public Copies {
 protected:
  // Leaves the agent with a milestone that the memory has lost.
  Rollback() {
    dial(agent_);
    agent_.beat(rig_, later());
    const Fd file = open_file(rig_.options.memory, O_RDWR);
    std::array<char, 4096> superblock{};
    checked(pread(file.get(), superblock.data(), superblock.size(), 0), "read");
    agent_.beat(rig_, later());
    rig_.device.reset();
    checked(pwrite(file.get(), superblock.data(), superblock.size(), 0), "write");
    rig_.open(later());
  }
};

TEST_F(Rollback, AMilestoneThatTheMemoryHasLostEndsItEvenAfterMoreRestarts) {
  for (int restart = 0; restart < 3; ++restart) rig_.open(later());
  EXPECT_EQ(dial(agent_), Status::kWrongDevice);
  EXPECT_TRUE(rig_.device->is_rolled_back());
  EXPECT_EQ(rig_.manager.load(rig_.layout.header.start, 8).status(), Status::kWrongDevice);
  rig_.open(later());
  EXPECT_NE(rig_.device->info().id, agent_.identity.device);
  EXPECT_EQ(rig_.header().heads_seen, 0U);
  EXPECT_EQ(dial(agent_), Status::kWrongDevice);
  EXPECT_FALSE(rig_.device->is_rolled_back());
}

// Another host has claimed since the restore.
class LateMilestone : public Rollback {
 protected:
  LateMilestone() {
    const Client agent = rig_.attach(1);
    const SlotCommand open{.epoch = Epoch{1}};
    EXPECT_EQ(agent.send(Op::kOpenSlot, bytes_of(open)).status(), Status::kOk);
    other_.identity = worker_.identity;
    other_.identity.head = Head{1};
    now_ += 2s;
    EXPECT_EQ(dial(other_), Status::kOk);
    EXPECT_EQ(other_.claim(rig_, 0), Status::kOk);
  }
  Party other_;
};

TEST_F(LateMilestone, OfAWorkerFencesItsHostAndNoOther) {
  worker_.greeting.milestone = agent_.greeting.milestone;
  EXPECT_EQ(worker_.dial(rig_, later()).cause, FenceCause::kDeviceLost);
  EXPECT_FALSE(rig_.record(0).tenancy.is_live());
  EXPECT_EQ(other_.claim(rig_, 1), Status::kOk);
}

TEST_F(LateMilestone, OfAnAgentFencesItsHostOnce) {
  Party next = agent_;
  dial(agent_);
  EXPECT_EQ(agent_.beat(rig_, later()), Status::kFenced);
  const Attach attach{rig_.record(0).tenancy, 7};
  ASSERT_EQ(agent_.link.at(later()).send(Op::kAttach, bytes_of(attach)).status(), Status::kOk);
  next.identity.incarnation = rig_.record(0).tenancy.number();
  next.greeting.last = {};
  ASSERT_EQ(dial(next), Status::kOk);
  EXPECT_EQ(next.beat(rig_, later()), Status::kOk);
  EXPECT_EQ(other_.claim(rig_, 1), Status::kOk);
}

TEST_F(Copies, AWorkersMilestoneFromTheFutureMakesARunningDeviceWaitForTheManagersAndAnAgentsEndsIt) {
  Party other{rig_.worker(1).identity()};
  rig_.options.server = ServerName{1};
  rig_.open(later());
  rig_.answer_start();
  ASSERT_EQ(dial(other), Status::kOk);
  const DeviceTime copied = now_;
  ASSERT_EQ(worker_.dial(rig_, now_ + 1h).status, Status::kOk);
  const Fd file = open_file(rig_.options.memory, O_RDWR);
  checked(pwrite(file.get(), &copied, sizeof copied, offsetof(Superblock, last_milestone)), "write");

  EXPECT_EQ(dial(worker_), Status::kFenced);
  EXPECT_FALSE(rig_.record(0).tenancy.is_live());
  EXPECT_EQ(rig_.try_attach(2), Status::kNotReady);
  EXPECT_NE(other.claim(rig_, 0), Status::kOk);
  rig_.answer_start();
  EXPECT_EQ(other.claim(rig_, 0), Status::kOk);

  agent_.greeting.milestone = worker_.greeting.milestone;
  dial(agent_);
  EXPECT_TRUE(rig_.device->is_rolled_back());
}

TEST_F(Rollback, AMilestoneThatTheDeviceDidNotSignCountsForNothing) {
  agent_.greeting.milestone.at += 1h;
  dial(agent_);
  EXPECT_FALSE(rig_.device->is_rolled_back());
}

}  // namespace
}  // namespace tenure::device
