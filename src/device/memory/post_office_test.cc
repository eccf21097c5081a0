#include "device/memory/post_office.h"

#include <gtest/gtest.h>

#include "device/memory/testing_letters.h"

namespace tenure::device {
namespace {

using enum Status;

constexpr BoxAddress kAnns{Head{0}};
constexpr BoxAddress kBobs{Head{1}};

// Ann holds block 1. Head 2 is no member.
class Letters : public testing::Test, public Rig {
 protected:
  Letters() : Rig({.lanes = 3, .members = first_members(2)}) {
    claim(anns_worker_, 1);
    anns_worker_.store(block(1), std::string(kBlockBytes, 'a'));
    ann_.listen();
    bob_.listen();
  }

  std::vector<Range> pieces(uint64_t count) const { return {{block(1), count * kShortLetterBytes, word(1)}}; }
  void begin_long_letter() {
    ASSERT_EQ(ann_.post(kBobs, "note", pieces(3)), kOk);
    const auto part = bob_.take().value_or(Correspondent::Part{});
    ASSERT_EQ(std::tuple(part.note, part.passed.size()), std::tuple("note", 1U));
    pass_ = part.passed[0].expect;
    ASSERT_EQ(collect(), kOk);
  }
  Status collect() const { return bobs_worker_.load(block(1), kShortLetterBytes, pass_).status(); }
  // A letter for each: Note, Bytes, Cut short, Ended, Pass.
  static std::string parts(const Correspondent& of, size_t most = SIZE_MAX) {
    std::string kinds;
    while (kinds.size() < most) {
      const auto part = of.take();
      if (!part) break;
      kinds += "NBCEP"[raw(part->label.part)];
    }
    return kinds;
  }

  Word pass_;
  Client anns_worker_ = worker(0);
  Client bobs_agent_ = attach(1);
  Client bobs_worker_ = join(bobs_agent_);
  Correspondent ann_{*this, anns_worker_};
  Correspondent bob_{*this, bobs_worker_};
  Correspondent outsider_{*this, worker(2)};
};

TEST_F(Letters, CarryANoteAndTheSendersBytes) {
  anns_worker_.store(block(1), "hello world");
  ASSERT_EQ(ann_.post(kBobs, "note", {{block(1) + 6, 5, word(1)}, {block(1), 5, word(1)}}, 7), kOk);
  EXPECT_EQ(parts(ann_), "");
  drain();
  const auto letter = bob_.take().value_or(Correspondent::Part{});
  EXPECT_EQ(std::tuple(letter.note, letter.label.ticket, letter.label.from, letter.bytes),
            std::tuple("note", 7U, kAnns, "worldhello"));
  EXPECT_EQ(parts(bob_) + parts(ann_), "E");
  const auto loads = drain();
  ASSERT_EQ(loads.size(), 2);
  EXPECT_EQ(std::tuple(loads[0].op, loads[0].head, loads[0].after),
            std::tuple(Op::kLoad, Head{0}, bob_.holder()));
}

TEST_F(Letters, ALongOnesPiecesAreLoggedAsItsSendersLoads) {
  anns_worker_.store(block(1) + 100, "hello");
  begin_long_letter();
  drain();
  EXPECT_EQ(bobs_worker_.load(block(1) + 99, 7, pass_).text(), "ahelloa");
  const auto loads = drain();
  ASSERT_EQ(loads.size(), 1);
  EXPECT_EQ(std::tuple(loads[0].op, loads[0].head, loads[0].length, loads[0].after),
            std::tuple(Op::kLoad, Head{0}, 7U, bob_.holder()));
  EXPECT_EQ(parts(ann_), "");
  ASSERT_EQ(bob_.command(Op::kRecall, pass_), kOk);
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(drain().back().result, kMismatch);
}

TEST_F(Letters, APassServesOnlyItsReceiverAndOnlyToLoadWhatIsEnclosed) {
  begin_long_letter();
  for (const Client& other : {anns_worker_, Client(outsider_), join(bobs_agent_, 1), manager})
    EXPECT_EQ(other.load(block(1), 1, pass_).status(), kMismatch);
  EXPECT_EQ(bobs_worker_.load(block(1) + (3 * kShortLetterBytes - 1), 2, pass_).status(), kMismatch);
  EXPECT_EQ(bobs_worker_.load(block(2), 1, pass_).status(), kMismatch);
  EXPECT_EQ(bobs_worker_.load(block(1), 1, Word(pass_.bits() + (1 << 20))).status(), kMismatch);
  EXPECT_EQ(bobs_worker_.store(block(1), "b", pass_), kNotOwner);
  EXPECT_EQ(collect(), kOk);
}

TEST_F(Letters, CannotEncloseAnothersBlockOrMetadata) {
  ASSERT_EQ(bob_.post(kBobs, "", pieces(1)), kOk);
  EXPECT_EQ(parts(bob_), "CE");
  EXPECT_EQ(drain().back().result, kNotOwner);
  ASSERT_EQ(bob_.post(kBobs, "", pieces(2)), kOk);
  pass_ = bob_.take().value_or(Correspondent::Part{}).passed.at(0).expect;
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(drain().back().result, kNotOwner);
  EXPECT_EQ(bob_.load(block(1), 1, word(1)).status(), kNotOwner);
  for (const Range range :
       {Range{block(1), 1}, {layout.table.start, 8, word(1)}, {block(1), kBlockBytes + 1, word(1)}})
    EXPECT_EQ(ann_.post(kBobs, "", {range}), kBadRequest);
}

TEST_F(Letters, EndWhenTheBlockIsRenewed) {
  begin_long_letter();
  claim(anns_worker_, 1);
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(parts(ann_), "E");
}

TEST_F(Letters, EndWhenTheSenderIsFenced) {
  begin_long_letter();
  fence(ann_);
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(drain().back().result, kFenced);
  EXPECT_EQ(ann_.post(kBobs, ""), kFenced);
}

TEST_F(Letters, EndWhenTheReceiverIsFenced) {
  begin_long_letter();
  ASSERT_EQ(ann_.post(kBobs, "", pieces(1), 2), kOk);
  fence(bob_);
  EXPECT_EQ(collect(), kFenced);
  EXPECT_EQ(parts(bob_), "");
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(ann_.post(kBobs, ""), kMismatch);
}

TEST_F(Letters, EndWhenTheReceiverIsNoLongerAMember) {
  begin_long_letter();
  device->seed({{Head{1}, MemberSetting::seed(0, false)}});
  EXPECT_EQ(collect(), kMismatch);
}

TEST_F(Letters, EndWhenRecalled) {
  begin_long_letter();
  ASSERT_EQ(bob_.command(Op::kRecall, uint64_t{1}), kOk);
  EXPECT_EQ(parts(ann_), "");
  ASSERT_EQ(ann_.command(Op::kRecall, uint64_t{1}), kOk);
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(collect(), kMismatch);
}

TEST_F(Letters, OneThatIsRecalledOnItsWayBringsOnlyItsNote) {
  for (const uint64_t count : {1, 3}) {
    ASSERT_EQ(ann_.post(kBobs, "", pieces(count)), kOk);
    ASSERT_EQ(ann_.command(Op::kRecall, uint64_t{1}), kOk);
    EXPECT_EQ(parts(ann_) + parts(bob_), "EC");
  }
}

TEST_F(Letters, EndWithTheSendersConnection) {
  begin_long_letter();
  ann_.box.reset();
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(bob_.post(kAnns, ""), kMismatch);
}

TEST_F(Letters, EndWithTheReceiversConnection) {
  begin_long_letter();
  bob_.box.reset();
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(collect(), kMismatch);
}

TEST_F(Letters, EndWhenTheSenderListensAnew) {
  begin_long_letter();
  const Correspondent next(*this, anns_worker_);
  ASSERT_EQ(next.listen(), kOk);
  EXPECT_EQ(collect(), kMismatch);
  EXPECT_EQ(ann_.post(kBobs, "", pieces(1), 2), kReplaced);
  EXPECT_EQ(ann_.listen(), kReplaced);
}

TEST_F(Letters, LapseWithoutProgress) {
  begin_long_letter();
  device->tend_memory(kStart + kLettersLapseAfter - 1s);
  EXPECT_EQ(parts(ann_), "");
  device->tend_memory(kStart + kLettersLapseAfter);
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(collect(), kMismatch);
}

TEST_F(Letters, TakeBoundedMemory) {
  for (const size_t size : {size_t{0}, size_t{kMostNoteBytes}}) {
    size_t waiting = 0;
    while (ann_.post(kBobs, std::string(size, 'n')) == kOk) ++waiting;
    EXPECT_EQ(waiting, size == 0 ? PostOffice::kMostWaiting : PostOffice::kMostBytesEach / size - 1);
    EXPECT_EQ(bob_.post(kAnns, ""), kOk);
    EXPECT_EQ(parts(bob_).size(), waiting);
    drain();
  }
}

TEST_F(Letters, ToAStalledReceiverGiveWayWhenTheSendersAllowanceIsSpent) {
  const std::string note(kMostNoteBytes, 'n');
  begin_long_letter();
  while (ann_.post(kBobs, note, {}, 2) == kOk) continue;
  ann_.now += PostOffice::kStalledAfter;
  EXPECT_EQ(ann_.post(kAnns, note, {}, 2), kOk);
  EXPECT_EQ(parts(ann_), "EN");
  EXPECT_EQ(collect(), kMismatch);
}

TEST_F(Letters, WithRangesThatAreRefusedOrEndedUnreadAreToldToTheirReceiver) {
  ASSERT_EQ(ann_.post(kBobs, "note", pieces(3), 5), kOk);
  const std::string note(kMostNoteBytes, 'n');
  while (ann_.post(kBobs, note, {}, 2) == kOk) continue;
  ASSERT_EQ(ann_.post(kBobs, note, pieces(3), 7), kNoMemory);
  ann_.now += PostOffice::kStalledAfter;
  ASSERT_EQ(ann_.post(kAnns, note, {}, 2), kOk);
  for (const uint64_t ticket : {5, 7}) {
    const auto part = bob_.take().value_or(Correspondent::Part{});
    EXPECT_EQ(std::tuple(part.label.part, part.label.ticket, part.label.from, part.note),
              std::tuple(Delivery::Part::kCutShort, ticket, kAnns, ""));
  }
  EXPECT_EQ(parts(bob_), "");
}

TEST_F(Letters, OneMembersFloodOfAsksLeavesRoomForAnothers) {
  while (ann_.post(kBobs, "") == kOk) continue;
  EXPECT_EQ(bob_.post(kBobs, ""), kOk);
}

TEST_F(Letters, ThatOneMemberIsSlowToReadLeaveRoomForThoseToAnother) {
  const std::string note(kMostNoteBytes, 'n');
  while (ann_.post(kBobs, note) == kOk) continue;
  EXPECT_EQ(ann_.post(kAnns, note), kOk);
}

TEST_F(Letters, NothingIsReadOnceTheSenderHasHeardOfTheEnd) {
  std::atomic<bool> saw_secret = false;
  bob_.lane = bobs_worker_.lane = Lane{1};
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      Correspondent::Part part = bob_.take().value_or(Correspondent::Part{});
      for (const Range& range : part.passed)
        part.bytes += bobs_worker_.send(Op::kLoad, bytes_of(range)).text();
      if (part.bytes.find('s') != std::string::npos) saw_secret = true;
    }
  });
  for (int round = 0; round < 1000; ++round) {
    anns_worker_.store(block(1), std::string(4096, 'a'));
    ann_.post(kBobs, "", std::vector<Range>(round % 2 == 0 ? 16 : 64, {block(1), 4096, word(1)}));
    ann_.command(Op::kRecall, uint64_t{1});
    wait_until([&] { return parts(ann_) == "E"; });
    anns_worker_.store(block(1), std::string(4096, 's'));
    drain();
  }
  EXPECT_FALSE(saw_secret);
}

TEST_F(Letters, TheSendersFenceWaitsForAPieceThatIsBeingRead) {
  begin_long_letter();
  std::atomic<bool> is_fenced = false;
  std::jthread fencer;
  const auto copy = [&](Stretches /*bytes*/) {
    fencer = std::jthread([&] { is_fenced = fence(ann_) == kOk; });
    wait_until([&] { return !manager.on(2).read<HeadRecord>(layout.heads.start).tenancy.is_live(); });
    std::this_thread::sleep_for(20ms);  // time in which to go wrong
    EXPECT_FALSE(is_fenced);
    return kOk;
  };
  Reply reply;
  device->move(Lane{1}, bobs_worker_.session, Op::kLoad, {block(1), 4096, pass_}, copy, reply, kStart);
  fencer.join();
  EXPECT_EQ(std::tuple(reply.status(), is_fenced.load()), std::tuple(kOk, true));
}

TEST_F(Letters, AreForMembersAlone) {
  EXPECT_EQ(outsider_.listen(), kDenied);
  EXPECT_EQ(outsider_.post(kAnns, ""), kDenied);
  EXPECT_EQ(ann_.post({Head{2}}, ""), kMismatch);
  for (const Client& other : {Client(outsider_), manager}) {
    EXPECT_EQ(other.load(layout.cache_hints.start, sizeof(HintBucket)).status(), kDenied);
    EXPECT_EQ(other.swap(layout.clear_epochs.start, 0, 1), kDenied);
  }
  EXPECT_EQ(outsider_.load(layout.keepers.start, sizeof(KeeperRoll)).status(), kDenied);
  EXPECT_EQ(manager.read<KeeperRoll>(layout.keepers.start), KeeperRoll{0b11});
  EXPECT_EQ(manager.swap(layout.keepers.at(1), 0, 1), kDenied);
}

TEST_F(Letters, OnlyMembersStoreAgesAndStakes) {
  const Stakes stakes{};
  EXPECT_EQ(anns_worker_.store(layout.ages.at(0), text_of(bytes_of(AgeReport()))), kOk);
  EXPECT_EQ(anns_worker_.store(layout.stakes.at(0), text_of(bytes_of(stakes))), kOk);
  const Client outsider = connect(Credential{outsider_.identity()}.for_purpose(Purpose::kBulk).identity);
  EXPECT_EQ(outsider.store(layout.ages.at(2), text_of(bytes_of(AgeReport()))), kDenied);
  EXPECT_EQ(outsider.store(layout.stakes.at(2), text_of(bytes_of(stakes))), kDenied);
  EXPECT_EQ(outsider.store(layout.stakes.at(2) + offsetof(Stakes, in), text_of(bytes_of(stakes.in[0]))),
            kDenied);
  EXPECT_EQ(outsider.store(layout.stakes.at(2), text_of(bytes_of(stakes.front.version))), kOk);
}

TEST_F(Letters, TheRollHasTheMembersWhoseKeepersLiveThoughTheyDoNotListen) {
  outsider_.listen();
  for (Correspondent* each : {&ann_, &bob_, &outsider_}) each->box.reset();
  open();
  const Client bob = connect(bob_.identity());
  EXPECT_EQ(bob.read<KeeperRoll>(layout.keepers.start), KeeperRoll{0b11});
  EXPECT_EQ(bob.swap(layout.keepers.start, 0b11, 0), kBadRequest);
  ASSERT_EQ(fence(ann_), kOk);
  EXPECT_EQ(bob.read<KeeperRoll>(layout.keepers.start), KeeperRoll{0b10});
}

TEST_F(Letters, TheRollHasADeadKeeperForAsLongAsItsSiblingsCanLoadItsBlocks) {
  claim(bobs_worker_, 2);
  const Client sibling = join(bobs_agent_, 1);
  ASSERT_EQ(fence_slot(bobs_agent_, bobs_worker_), kOk);
  EXPECT_EQ(sibling.load(block(2), 1, word(2)).status(), kOk);
  EXPECT_EQ(ann_.read<KeeperRoll>(layout.keepers.start), KeeperRoll{0b11});
  ASSERT_EQ(release(bobs_agent_, 2), kOk);
  EXPECT_EQ(ann_.read<KeeperRoll>(layout.keepers.start), KeeperRoll{0b01});
}

TEST_F(Letters, AHostThatJoinsTheRollIsANewcomerUntilItSaysOtherwise) {
  const Address newcomers = layout.keepers.at(1);
  EXPECT_EQ(bob_.read<KeeperRoll>(newcomers), KeeperRoll{0b11});
  EXPECT_EQ(bob_.swap(newcomers, 0, 0), kOk);
  EXPECT_EQ(outsider_.swap(newcomers, 0, 0), kDenied);
  bob_.listen();
  ann_.listen();
  EXPECT_EQ(bob_.read<KeeperRoll>(newcomers), KeeperRoll{0b01});
  ASSERT_EQ(fence(ann_), kOk);
  EXPECT_EQ(bob_.read<KeeperRoll>(newcomers), KeeperRoll{});
}

TEST_F(Letters, AHintNamesItsWriterAnEpochNeverFallsAndBothOutliveTheServer) {
  const Address hint = layout.cache_hints.at(layout.cache_hints.count - 1);
  const uint64_t anns = CacheHint().followed_by(0, Head{0}, kStart).bits();
  EXPECT_EQ(bob_.swap(hint, 0, anns), kDenied);
  EXPECT_EQ(ann_.swap(hint, 0, anns), kOk);
  EXPECT_EQ(ann_.swap(hint, 0, anns), kMismatch);
  EXPECT_EQ(ann_.store(hint, uint64_t{0}), kBadRequest);
  EXPECT_EQ(ann_.swap(layout.cache_hints.end(), 0, 0), kBadRequest);
  EXPECT_EQ(ann_.swap(layout.clear_epochs.start, 0, 5), kOk);
  EXPECT_EQ(ann_.swap(layout.clear_epochs.start, 5, 4), kDenied);
  EXPECT_EQ(ann_.swap(layout.clear_epochs.start, 5, UINT64_MAX), kDenied);
  for (Correspondent* each : {&ann_, &bob_, &outsider_}) each->box.reset();
  open();
  const Client bob = connect(bob_.identity());
  EXPECT_EQ(bob.read<uint64_t>(layout.clear_epochs.start), 5);
  EXPECT_EQ(bob.swap(hint, anns, 0), kOk);
}

}  // namespace
}  // namespace tenure::device
