#include "tools/audit/checker.h"

#include <gmock/gmock.h>

#include "device/log/testing.h"

namespace tenure::audit {
namespace {

using log::Record;
using log::testing::kDevice;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using enum Rule;

constexpr Layout kLayout(kDevice.blocks);
constexpr Owner kFree;
constexpr Record kManager{.role = Role::kManager};

Record agent(int head, uint64_t incarnation = 1) {
  return {.incarnation = Incarnation{incarnation}, .head = Head(head), .role = Role::kAgent};
}
Record worker(int head, int slot = 0, uint64_t incarnation = 1, uint32_t epoch = 1) {
  return {.incarnation = Incarnation{incarnation},
          .epoch = epoch,
          .head = Head(head),
          .role = Role::kWorker,
          .slot = Slot(slot)};
}
Owner held_by(const Record& who) { return Owner::holder(who.head, who.incarnation, who.slot); }
Owner offered_to(const Record& who) { return Owner::offeree(who.head, who.incarnation); }

const Record kAnn = worker(1);
const Record kAnnsNeighbour = worker(1, 1);
const Record kBob = worker(2);

// Ann holds blocks 10 to 13.
class Rules : public ::testing::Test {
 protected:
  Rules() {
    for (const Record& who : {kAnn, kBob}) attach(who);
    for (const Record& who : {kAnn, kAnnsNeighbour, kBob}) open_slot(who);
    claim(kAnn, 10, 4);
  }

  void send(Record by, Op op, uint64_t address, uint32_t length, Owner before = {}, Owner after = {}) {
    by.stamp = now_ += 1us;
    by.op = op;
    by.address = address;
    by.length = length;
    by.before = before;
    by.after = after;
    checker_.feed(by);
  }
  void cas(const Record& by, uint64_t block, Owner before, Owner after, uint32_t words = 1) {
    send(by, Op::kCas, raw(kLayout.table.at(block)), words, before, after);
  }
  void claim(const Record& by, uint64_t block, uint32_t words = 1) {
    cas(by, block, kFree, held_by(by), words);
  }
  void store(const Record& by, uint64_t block, uint32_t bytes = 8) {
    send(by, Op::kStore, block * kBlockBytes, bytes);
  }
  void poll(const Record& by) { send(by, Op::kLoad, raw(kLayout.heads.start), 128); }
  void attach(const Record& who) {
    send(agent(raw(who.head), 0), Op::kAttach, raw(who.incarnation), 0, {}, held_by(who));
  }
  void fence(const Record& who, uint32_t lost = 0, const Record& by = kManager) {
    send(by, Op::kFence, raw(who.incarnation), lost, {}, held_by(who));
  }
  void slot_command(Op op, const Record& who) {
    send(agent(raw(who.head), raw(who.incarnation)), op, who.epoch, 0, {}, held_by(who));
  }
  void open_slot(const Record& who) { slot_command(Op::kOpenSlot, who); }
  void fence_slot(const Record& who) { slot_command(Op::kFenceSlot, who); }
  void pass(Duration time, const Record& poller = kManager) {
    for (const DeviceTime end = now_ + time; now_ < end; now_ += 100ms) poll(poller);
  }
  static Record getting(Status result, Record by) {
    by.result = result;
    return by;
  }

  // Since the last call.
  std::vector<Rule> broken() {
    std::vector<Rule> rules;
    for (const auto& all = checker_.findings().violations; reported_ < all.size();) {
      rules.push_back(all[reported_++].rule);
    }
    return rules;
  }

  Checker checker_{kDevice};
  DeviceTime now_ = log::testing::kDawn;
  size_t reported_ = 0;
};

TEST_F(Rules, BytesGoOnlyToALiveReceiverThatTheirOwnerNamed) {
  const auto piece = [this](const Record& from, const Record& to) {
    send(from, Op::kLoad, 10 * kBlockBytes, 8, {}, held_by(to));
  };
  piece(kAnn, kBob);
  EXPECT_THAT(broken(), ElementsAre(kOwnerAccess));
  send(kAnn, Op::kLetter, 0, 8, {}, held_by(kBob));
  piece(kAnn, kBob);
  EXPECT_THAT(broken(), IsEmpty());
  send(kBob, Op::kLetter, 0, 8, {}, held_by(kAnn));
  piece(kBob, kAnn);
  EXPECT_THAT(broken(), ElementsAre(kOwnerAccess));
  fence(kBob);
  piece(kAnn, kBob);
  send(kAnn, Op::kLetter, 0, 8, {}, held_by(kBob));
  EXPECT_THAT(broken(), ElementsAre(kFenceHolds, kFenceHolds));
}

TEST_F(Rules, EveryLegalChangePasses) {
  store(kAnnsNeighbour, 10, 4 * kBlockBytes);
  cas(kAnn, 10, held_by(kAnn), kFree);
  cas(kAnn, 11, held_by(kAnn), offered_to(kBob), 2);
  cas(kBob, 11, offered_to(kBob), held_by(kBob));
  cas(agent(2), 12, offered_to(kBob), kFree);
  cas(kManager, 20, kFree, offered_to(kAnn), 2);
  cas(kManager, 20, offered_to(kAnn), kFree);
  fence(kAnn);
  EXPECT_EQ(checker_.awaiting_sweep(), 2);
  cas(agent(2), 21, offered_to(kAnn), kFree);
  cas(kBob, 13, held_by(kAnn), kFree);
  pass(11s);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(checker_.findings().slowest_reclaim, 2us);
  EXPECT_EQ(checker_.findings().fences, 1);
}

TEST_F(Rules, ADoubleGrantFailsAndNamesThePoolsBlock) {
  claim(kBob, 8, 4);
  EXPECT_THAT(broken(), ElementsAre(kOneOwner));
  EXPECT_THAT(checker_.findings().violations[0].what, HasSubstr("block 1010"));
}

TEST_F(Rules, TakingAnOwnedBlockOrAnothersOfferFails) {
  cas(kBob, 10, held_by(kAnn), held_by(kBob));
  cas(kManager, 20, kFree, offered_to(kAnn));
  cas(kBob, 20, offered_to(kAnn), held_by(kBob));
  EXPECT_THAT(broken(), ElementsAre(kOneOwner, kOneOwner));
}

TEST_F(Rules, OnlyItsHolderRenewsABlock) {
  cas(kAnn, 10, held_by(kAnn), held_by(kAnn), 4);
  store(kAnn, 10);
  EXPECT_THAT(broken(), IsEmpty());
  cas(kAnnsNeighbour, 10, held_by(kAnn), held_by(kAnn));
  cas(kBob, 11, held_by(kBob), held_by(kBob));
  EXPECT_THAT(broken(), ElementsAre(kHolderKeeps, kOneOwner));
}

TEST_F(Rules, WhatACasSawMustBeWhatTheReplayHas) {
  cas(getting(Status::kMismatch, kBob), 10, held_by(kAnn), held_by(kBob), 4);
  EXPECT_THAT(broken(), IsEmpty());
  cas(getting(Status::kMismatch, kBob), 10, kFree, held_by(kBob));
  cas(kBob, 30, held_by(kBob), kFree);
  EXPECT_THAT(broken(), ElementsAre(kAgreement, kAgreement));
}

TEST_F(Rules, IllegalTransitionsFail) {
  cas(kBob, 20, kFree, held_by(kAnn));
  cas(agent(1), 21, kFree, held_by(kAnn));
  cas(kBob, 22, kFree, offered_to(kAnn));
  cas(kBob, 23, kFree, kFree);
  cas(kBob, 24, kFree, Owner::from_bits(3));
  send(kManager, Op::kStore, raw(kLayout.table.start) - 4, 8);
  EXPECT_EQ(broken(), std::vector(6, kTransition));
}

TEST_F(Rules, OnlyItsSlotLetsALiveHoldersBlockGo) {
  cas(kManager, 10, held_by(kAnn), kFree);
  cas(kAnnsNeighbour, 11, held_by(kAnn), kFree);
  cas(kManager, 12, held_by(kAnn), offered_to(kBob));
  cas(kAnn, 12, offered_to(kBob), kFree);
  fence(kAnn, 0, agent(2));
  EXPECT_EQ(broken(), std::vector(5, kHolderKeeps));
}

TEST_F(Rules, DataAccessNeedsEveryBlock) {
  store(kBob, 10);
  store(kAnn, 13, kBlockBytes + 1);
  send(kBob, Op::kCas, 10 * kBlockBytes, 1);
  cas(kAnn, 10, held_by(kAnn), offered_to(kBob));
  store(kBob, 10);
  store(kManager, 11);
  EXPECT_EQ(broken(), std::vector(5, kOwnerAccess));
}

TEST_F(Rules, RejectionsAreCountedAndChangeNothing) {
  store(getting(Status::kNotOwner, kBob), 10);
  cas(getting(Status::kDenied, kBob), 10, held_by(kAnn), kFree);
  store(kAnn, 10);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(checker_.findings().rejections, 2);
}

TEST_F(Rules, ARequestOnAReplacedLinkIsNoRejectionAndChangesNothing) {
  store(getting(Status::kReplaced, kBob), 10);
  cas(getting(Status::kReplaced, kBob), 10, kFree, held_by(kBob));
  store(kAnn, 10);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(checker_.findings().rejections, 0);
}

TEST_F(Rules, NothingIsAllowedAfterAFence) {
  fence(kAnn);
  store(kAnn, 10);
  claim(kAnn, 20);
  poll(agent(1));
  cas(kManager, 21, kFree, offered_to(kAnn));
  attach(worker(1, 0, 2));
  cas(kAnn, 10, held_by(kAnn), kFree);
  EXPECT_EQ(broken(), std::vector(5, kFenceHolds));
}

TEST_F(Rules, AnAgentThatIsNotLiveMayOnlyLook) {
  poll(agent(3, 0));
  EXPECT_THAT(broken(), IsEmpty());
  send(agent(3, 0), Op::kStore, raw(kLayout.homes.start), 8);
  EXPECT_THAT(broken(), ElementsAre(kFenceHolds));
}

TEST_F(Rules, AFencedSlotIsSweptAndReusedAlone) {
  claim(kAnnsNeighbour, 20);
  fence_slot(kAnn);
  cas(agent(1), 10, held_by(kAnn), kFree, 4);
  open_slot(worker(1, 0, 1, 2));
  claim(worker(1, 0, 1, 2), 10);
  EXPECT_THAT(broken(), IsEmpty());
  claim(kAnn, 30);
  cas(agent(1), 20, held_by(kAnnsNeighbour), kFree);
  EXPECT_THAT(broken(), ElementsAre(kFenceHolds, kHolderKeeps));
}

TEST_F(Rules, AWorkerFencesOnlyAnotherSlotOfItsHost) {
  send(kAnnsNeighbour, Op::kFenceSlot, kAnn.epoch, 0, {}, held_by(kAnn));
  EXPECT_THAT(broken(), IsEmpty());
  send(kBob, Op::kFenceSlot, kAnn.epoch, 0, {}, held_by(kAnn));
  send(kBob, Op::kFenceSlot, kBob.epoch, 0, {}, held_by(kBob));
  EXPECT_THAT(broken(), ElementsAre(kHolderKeeps, kHolderKeeps));
}

TEST_F(Rules, ASlotIsReusedOnlyOnceFencedAndSwept) {
  open_slot(worker(2, 0, 1, 2));
  fence_slot(kAnn);
  open_slot(worker(1, 0, 1, 2));
  EXPECT_THAT(broken(), ElementsAre(kIncarnation, kIncarnation));
}

TEST_F(Rules, IncarnationsOnlyRiseAndOnlyOverFencedOnes) {
  attach(worker(2, 0, 2));
  fence(worker(2, 0, 2));
  attach(worker(2, 0, 2));
  fence(worker(2, 0, 3));
  EXPECT_EQ(broken(), std::vector(3, kIncarnation));
}

TEST_F(Rules, RepeatedCommandsAreHarmless) {
  attach(kAnn);
  open_slot(kAnn);
  store(kAnn, 10);
  fence(kBob);
  attach(worker(2, 0, 2));
  fence(kBob);
  poll(agent(2, 2));
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(checker_.findings().fences, 1);
}

TEST_F(Rules, IncarnationBitsWrapOnlyOverSweptWords) {
  const uint64_t wrapped = 1 + (uint64_t{1} << kIncarnationBits);
  for (const Record& who : {kAnn, kBob}) fence(who);
  attach(worker(2, 0, wrapped));
  open_slot(worker(2, 0, wrapped));
  claim(worker(2, 0, wrapped), 20);
  EXPECT_THAT(broken(), IsEmpty());
  store(kBob, 20);
  attach(worker(1, 0, wrapped));
  EXPECT_THAT(broken(), ElementsAre(kFenceHolds, kIncarnation));
}

TEST_F(Rules, OneBlockLeftTenSecondsAfterAFenceFailsOnce) {
  fence(kAnn);
  cas(kManager, 10, held_by(kAnn), kFree, 3);
  pass(9900ms);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(checker_.awaiting_sweep(), 1);
  pass(5s);
  EXPECT_THAT(broken(), ElementsAre(kReclaim));
}

TEST_F(Rules, TimeWithoutTheDeviceOrASweeperIsNotCounted) {
  fence(kAnn);
  now_ += 1h;
  pass(30s, kBob);
  pass(30s, {.head = kOperator, .role = Role::kManager});
  pass(5s, agent(2));
  cas(kManager, 10, held_by(kAnn), kFree, 4);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_GT(checker_.findings().slowest_reclaim, 1h);
}

TEST_F(Rules, NoSweepIsOwedOnAServerThatThePoolHasLeft) {
  Record mover = kManager;
  mover.cause = FenceCause::kDeviceLost;
  fence(kAnn, 4, mover);
  pass(11s);
  EXPECT_THAT(broken(), IsEmpty());

  Record own_agent = agent(raw(kBob.head), raw(kBob.incarnation));
  own_agent.cause = FenceCause::kDeviceLost;
  cas(kManager, 10, held_by(kAnn), kFree, 4);
  claim(kBob, 20);
  fence(kBob, 1, own_agent);
  pass(11s);
  EXPECT_THAT(broken(), ElementsAre(kReclaim));
}

TEST_F(Rules, SweepsAreOwedAgainOnceTheServerLetsAHostAttach) {
  fence(kAnn, 4);
  pass(6s);
  Record mover = kManager;
  mover.cause = FenceCause::kDeviceLost;
  fence(kBob, 0, mover);
  pass(1min);
  attach(worker(2, 0, 2));
  pass(3s);
  EXPECT_THAT(broken(), IsEmpty());
  pass(2s);
  EXPECT_THAT(broken(), ElementsAre(kReclaim));
}

TEST_F(Rules, AFenceForALostDeviceExcusesNothingWhileClaimsGoOn) {
  Record mover = kManager;
  mover.cause = FenceCause::kDeviceLost;
  fence(kAnn, 4, mover);
  claim(kBob, 20);
  pass(11s);
  EXPECT_THAT(broken(), ElementsAre(kReclaim));
}

TEST_F(Rules, DisorderAndImpossibleRecordsFail) {
  now_ -= 1us;
  poll(kManager);
  poll(worker(5000));
  claim(kBob, kDevice.blocks - 1, 2);
  EXPECT_EQ(broken(), std::vector(3, kLogIntact));
}

TEST_F(Rules, StartingInMidLifeItLearnsAndThenJudges) {
  checker_.restart(Start::kUnknown);
  cas(kManager, 5, held_by(worker(9)), kFree);
  store(kAnn, 10, kBlockBytes + 1);
  cas(kAnnsNeighbour, 11, held_by(kAnnsNeighbour), kFree);
  fence(worker(3));
  poll(agent(3, 2));
  EXPECT_THAT(broken(), IsEmpty());

  store(kBob, 10);
  claim(kBob, 10);
  cas(kManager, 12, held_by(kAnn), kFree);
  fence(worker(4));
  poll(agent(4));
  fence(kAnn, 1);
  pass(11s);
  EXPECT_THAT(broken(), ElementsAre(kOwnerAccess, kOneOwner, kHolderKeeps, kFenceHolds, kReclaim));
}

TEST(Checker, HonestTrafficPassesFromAnyPoint) {
  const auto records = log::testing::Traffic().take(20'000);
  for (size_t start = 0; start < records.size(); start = 2 * start + 1) {
    Checker checker(kDevice, start == 0 ? Start::kEmpty : Start::kUnknown);
    checker.feed(std::span(records).subspan(start));
    EXPECT_EQ(checker.findings().violation_count, 0) << start;
    EXPECT_EQ(checker.findings().first, records[start].stamp);
  }
}

TEST_F(Rules, ItCountsEveryViolationAndKeepsTheFirst) {
  for (int i = 0; i < 1000; ++i) store(kBob, 10);
  EXPECT_EQ(checker_.findings().violation_count, 1000);
  EXPECT_EQ(broken().size(), AuditFindings::kMostKept);
}

}  // namespace
}  // namespace tenure::audit
