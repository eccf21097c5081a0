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
  Letters() : Rig({.lanes = 2, .members = {{Head{0}, 0}, {Head{1}, 0}}}) {
    claim(anns_worker_, 1);
    anns_worker_.store(block(1), std::string(kBlockBytes, 'a'));
    ann_.listen();
    bob_.listen();
  }

  std::vector<Range> pieces(uint64_t count) const { return {{block(1), count * kLetterPieceBytes, word(1)}}; }
  void begin_long_letter() {
    ASSERT_EQ(ann_.post(kBobs, "note", pieces(3)), kOk);
    ASSERT_EQ(parts(bob_, 2), "NB");
  }
  // A letter for each: Note, Bytes, Cut short, Ended.
  static std::string parts(const Correspondent& of, size_t most = SIZE_MAX) {
    std::string kinds;
    while (kinds.size() < most) {
      const auto part = of.take();
      if (!part) break;
      kinds += "NBCE"[raw(part->label.part)];
    }
    return kinds;
  }

  Client anns_worker_ = worker(0);
  Client bobs_worker_ = worker(1);
  Correspondent ann_{*this, anns_worker_};
  Correspondent bob_{*this, bobs_worker_};
  Correspondent outsider_{*this, worker(2)};
};

TEST_F(Letters, CarryANoteAndTheSendersBytes) {
  anns_worker_.store(block(1), "hello world");
  ASSERT_EQ(ann_.post(kBobs, "note", {{block(1) + 6, 5, word(1)}, {block(1), 5, word(1)}}, 7), kOk);
  EXPECT_EQ(parts(ann_), "");
  drain();
  const auto note = bob_.take().value_or(Correspondent::Part{});
  EXPECT_EQ(std::tuple(note.bytes, note.label.ticket, note.label.from, note.label.bytes_to_come),
            std::tuple(std::string("note"), 7U, kAnns, 10U));
  EXPECT_EQ(bob_.take().value_or(Correspondent::Part{}).bytes, "worldhello");
  EXPECT_EQ(parts(bob_) + parts(ann_), "E");
  const auto loads = drain();
  ASSERT_EQ(loads.size(), 2);
  EXPECT_EQ(std::tuple(loads[0].op, loads[0].head, loads[0].after),
            std::tuple(Op::kLoad, Head{0}, bob_.holder()));
}

TEST_F(Letters, CannotEncloseAnothersBlockOrMetadata) {
  ASSERT_EQ(bob_.post(kBobs, "", pieces(1)), kOk);
  EXPECT_EQ(parts(bob_), "NEC");
  EXPECT_EQ(drain().back().result, kNotOwner);
  EXPECT_EQ(bob_.load(block(1), 1, word(1)).status(), kNotOwner);
  for (const Range range :
       {Range{block(1), 1}, {layout.table.start, 8, word(1)}, {block(1), kBlockBytes + 1, word(1)}})
    EXPECT_EQ(ann_.post(kBobs, "", {range}), kBadRequest);
}

TEST_F(Letters, EndWhenTheBlockIsRenewed) {
  begin_long_letter();
  claim(anns_worker_, 1);
  EXPECT_EQ(parts(bob_), "C");
  EXPECT_EQ(parts(ann_), "E");
}

TEST_F(Letters, EndWhenTheSenderIsFenced) {
  begin_long_letter();
  fence(ann_);
  EXPECT_EQ(parts(bob_), "C");
  EXPECT_EQ(drain().back().result, kFenced);
  EXPECT_EQ(ann_.post(kBobs, ""), kFenced);
}

TEST_F(Letters, EndWhenTheReceiverIsFenced) {
  begin_long_letter();
  ASSERT_EQ(ann_.post(kBobs, "", pieces(1), 2), kOk);
  fence(bob_);
  EXPECT_EQ(parts(bob_), "C");
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(ann_.post(kBobs, ""), kMismatch);
}

TEST_F(Letters, EndWhenTheReceiverIsNoLongerAMember) {
  begin_long_letter();
  device->set_members({{Head{0}, 0}});
  EXPECT_EQ(parts(bob_), "C");
}

TEST_F(Letters, EndWhenRecalled) {
  begin_long_letter();
  ASSERT_EQ(bob_.command(Op::kRecall, uint64_t{1}), kOk);
  EXPECT_EQ(parts(ann_), "");
  ASSERT_EQ(ann_.command(Op::kRecall, uint64_t{1}), kOk);
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(parts(bob_), "C");
}

TEST_F(Letters, EndWithTheSendersConnection) {
  begin_long_letter();
  ann_.box.reset();
  EXPECT_EQ(parts(bob_), "C");
  EXPECT_EQ(bob_.post(kAnns, ""), kMismatch);
}

TEST_F(Letters, EndWithTheReceiversConnection) {
  begin_long_letter();
  bob_.box.reset();
  EXPECT_EQ(parts(ann_), "E");
}

TEST_F(Letters, EndWhenTheSenderListensAnew) {
  begin_long_letter();
  const Correspondent next(*this, anns_worker_);
  ASSERT_EQ(next.listen(), kOk);
  EXPECT_EQ(parts(bob_), "C");
  EXPECT_EQ(ann_.post(kBobs, "", pieces(1), 2), kReplaced);
  EXPECT_EQ(ann_.listen(), kReplaced);
}

TEST_F(Letters, LapseWithoutProgress) {
  begin_long_letter();
  device->tend_memory(kStart + kLettersLapseAfter - 1s);
  EXPECT_EQ(parts(ann_), "");
  device->tend_memory(kStart + kLettersLapseAfter);
  EXPECT_EQ(parts(ann_), "E");
  EXPECT_EQ(parts(bob_), "C");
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
  EXPECT_EQ(parts(bob_), "C");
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
  bob_.lane = Lane{1};
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (const auto part = bob_.take(); part && part->bytes.find('s') != std::string::npos)
        saw_secret = true;
    }
  });
  const std::vector<Range> ranges(64, {block(1), 4096, word(1)});
  for (int round = 0; round < 500; ++round) {
    anns_worker_.store(block(1), std::string(4096, 'a'));
    ann_.post(kBobs, "", ranges);
    ann_.command(Op::kRecall, uint64_t{1});
    wait_until([&] { return parts(ann_) == "E"; });
    anns_worker_.store(block(1), std::string(4096, 's'));
    drain();
  }
  EXPECT_FALSE(saw_secret);
}

TEST_F(Letters, AreForMembersAlone) {
  EXPECT_EQ(outsider_.listen(), kDenied);
  EXPECT_EQ(outsider_.post(kAnns, ""), kDenied);
  EXPECT_EQ(ann_.post({Head{2}}, ""), kMismatch);
  for (const Client& other : {Client(outsider_), manager}) {
    EXPECT_EQ(other.load(layout.cache_hints.start, sizeof(HintBucket)).status(), kDenied);
    EXPECT_EQ(other.swap(layout.clear_epochs.start, 0, 1), kDenied);
    EXPECT_EQ(other.load(layout.keepers.start, sizeof(KeeperRoll)).status(), kDenied);
  }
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
