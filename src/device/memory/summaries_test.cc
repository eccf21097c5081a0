#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bit>

#include "core/protocol/clearing.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

class FreeSummaries : public testing::Test {
 protected:
  static constexpr uint32_t kBlocks = 1100;

  std::vector<uint32_t> listed(View view, uint64_t rank, uint64_t count, DeviceTime now = kStart) const {
    const Reply reply = alice.at(now).load(layout.free_blocks[raw(view)].at(rank), count * sizeof(FreeBlock));
    std::vector<uint32_t> blocks;
    for (const FreeBlock& each : read_all<FreeBlock>(reply.payload())) {
      if (each.block == FreeBlock::kNone) break;
      EXPECT_EQ(rig.word(raw(each.block)), Word(Owner(), each.generation));
      blocks.push_back(raw(each.block));
    }
    return blocks;
  }
  Gaps gaps(View view, uint32_t segment, DeviceTime now = kStart) const {
    return alice.at(now).read<Gaps>(layout.gaps[raw(view)].at(segment));
  }
  Status mark(uint32_t group, uint32_t blocks, uint64_t expect = 0) const {
    return alice.swap(layout.marks.at(group), expect,
                      std::bit_cast<uint64_t>(Mark{blocks, Mark::millis(kStart + 1s)}));
  }

  Rig rig;
  const Layout& layout = rig.layout;
  Client alice = rig.worker(0);
  Client bob = rig.worker(1);
};

TEST_F(FreeSummaries, ClearingsHideTheirBlocksExceptFromTheirOwnPartyOnceAllAreFree) {
  const auto keep = [&](const Client& who, size_t index, uint32_t group, const Client& party) {
    const Clearing place{group, 2, Clearing::party_of(party.identity().head, Slot{}),
                         Clearing::tick_of(kStart)};
    return who.swap(clearing_at(layout, index), 0, std::bit_cast<uint64_t>(place));
  };
  const auto room = [&](DeviceTime now = kStart) { return alice.at(now).read<Room>(layout.room.start).free; };
  const auto at_any_rank = [&] {
    std::set<uint32_t> blocks;
    for (uint64_t rank = 0; rank < kBlocks; ++rank) blocks.insert(listed(View::kUnmarked, rank, 1).at(0));
    return blocks;
  };
  rig.claim(bob, 70, 1);
  EXPECT_EQ(keep(alice, 1, 2, alice), Status::kDenied);
  ASSERT_EQ(keep(rig.manager, kClearings - 1, 2, alice), Status::kOk);
  ASSERT_EQ(keep(rig.manager, 0, 15, bob), Status::kOk);
  EXPECT_EQ(room(), kBlocks - 128);
  const std::set<uint32_t> others = at_any_rank();
  EXPECT_EQ(others.size(), kBlocks - 128);
  EXPECT_FALSE(others.contains(64) || others.contains(543));
  EXPECT_EQ(gaps(View::kAll, 0).leading, 64);
  EXPECT_EQ(gaps(View::kAll, 1).leading, 0);

  rig.release(bob, 70, 1);
  EXPECT_EQ(room(), kBlocks - 64);
  EXPECT_EQ(gaps(View::kAll, 0).leading, 480);
  EXPECT_EQ(at_any_rank(), others);
  EXPECT_EQ(listed(View::kUnmarked, 0, kBlocks).size(), kBlocks - 128);
  EXPECT_EQ(listed(View::kAll, 0, kBlocks).size(), kBlocks - 64);
  EXPECT_EQ(room(kStart + 1s), kBlocks);
}

RC_GTEST_FIXTURE_PROP(FreeSummaries, AgreeWithTheTableAlsoAfterARestart, ()) {
  for (int step = *rc::gen::inRange(0, 30); step > 0; --step) {
    const uint32_t first = *rc::gen::resize(100, rc::gen::inRange(0U, kBlocks));
    const uint32_t count = std::min(kBlocks - first, *rc::gen::inRange(1U, 600U));
    *rc::gen::arbitrary<bool>() ? rig.claim(alice, first, count) : rig.release(alice, first, count);
    gaps(View::kAll, first / kSegmentBlocks);
  }
  if (*rc::gen::arbitrary<bool>()) {
    rig.open();
    alice = rig.connect(alice.identity());
  }
  std::vector<uint32_t> free;
  std::string map;
  for (const Word word : rig.words(0, kBlocks)) {
    if (word.is_free()) free.push_back(map.size());
    map += word.is_free() ? '.' : '#';
  }
  RC_ASSERT(alice.read<Room>(layout.room.start).free == free.size());

  const uint32_t rank = *rc::gen::resize(100, rc::gen::inRange(0U, kBlocks));
  if (!free.empty()) std::ranges::rotate(free, free.begin() + rank % std::ssize(free));
  free.resize(std::min<size_t>(free.size(), kBlocks - rank));
  RC_ASSERT(listed(View::kUnmarked, rank, kBlocks - rank) == free);

  map.resize(size_t{3} * kSegmentBlocks, '#');
  for (uint32_t segment = 0; segment < 3; ++segment) {
    const std::string part = map.substr(size_t{segment} * kSegmentBlocks, kSegmentBlocks);
    const Gaps seen = gaps(View::kAll, segment);
    RC_ASSERT(seen.leading == std::min<size_t>(part.find('#'), kSegmentBlocks));
    RC_ASSERT(seen.trailing == kSegmentBlocks - (part.rfind('#') + 1));
    if (seen.leading == kSegmentBlocks) continue;
    const std::string inner = part.substr(seen.leading, kSegmentBlocks - seen.leading - seen.trailing);
    RC_ASSERT(part.substr(seen.longest_at, seen.longest) == std::string(seen.longest, '.'));
    RC_ASSERT(inner.find(std::string(seen.longest + 1, '.')) == std::string::npos);
  }
}

TEST_F(FreeSummaries, AMarkHidesItsBlocksFromOneViewUntilItLapses) {
  EXPECT_EQ(gaps(View::kUnmarked, 0).leading, kSegmentBlocks);
  ASSERT_EQ(mark(0, 0b0110), Status::kOk);
  EXPECT_EQ(mark(0, 0b1000), Status::kMismatch);
  EXPECT_EQ(listed(View::kUnmarked, 0, 3), std::vector<uint32_t>({0, 3, 4}));
  EXPECT_EQ(listed(View::kAll, 0, 3), std::vector<uint32_t>({0, 1, 2}));
  EXPECT_EQ(gaps(View::kUnmarked, 0).leading, 1);
  EXPECT_EQ(gaps(View::kAll, 0).leading, kSegmentBlocks);
  EXPECT_EQ(listed(View::kUnmarked, 0, 3, kStart + 1010ms), std::vector<uint32_t>({0, 1, 2}));
  EXPECT_EQ(gaps(View::kUnmarked, 0, kStart + 1010ms).leading, kSegmentBlocks);
}

TEST_F(FreeSummaries, AMarkStopsNoClaimAndEndsWithIt) {
  ASSERT_EQ(mark(0, 0b0110), Status::kOk);
  EXPECT_EQ(rig.claim(bob, 1), Status::kOk);
  EXPECT_EQ(alice.read<Mark>(layout.marks.start).blocks, 0b0100);
  EXPECT_EQ(rig.claim(bob, 2), Status::kOk);
  EXPECT_EQ(alice.read<uint64_t>(layout.marks.start), 0);
}

TEST_F(FreeSummaries, AMarkEndsWhenItsClaimIsRefusedForAQuota) {
  const Address share = layout.policy.at(0) + offsetof(PolicyRecord, allotment);
  ASSERT_EQ(rig.manager.swap(share, 0, Allotment().changed_to(0).bits()), Status::kOk);
  ASSERT_EQ(mark(0, 0b0110), Status::kOk);
  EXPECT_EQ(rig.claim(alice, 1, 2), Status::kQuota);
  EXPECT_EQ(bob.read<Room>(layout.room.start).unmarked, kBlocks);
}

TEST_F(FreeSummaries, CountsAddUpWhenOneLaneUndoesWhatAnotherDid) {
  rig.claim(alice.on(1), 0, 600);
  rig.release(alice.on(0), 0, 100);
  ASSERT_EQ(mark(0, 0b0110), Status::kOk);
  rig.claim(bob.on(1), 1);
  const auto room = bob.read<Room>(layout.room.start);
  EXPECT_EQ(room.free, 599);
  EXPECT_EQ(room.unmarked, 598);
  EXPECT_EQ(listed(View::kUnmarked, 97, 2), std::vector<uint32_t>({99, 600}));
  EXPECT_EQ(listed(View::kAll, 98, 2), std::vector<uint32_t>({99, 600}));
}

TEST_F(FreeSummaries, LoadsChangeNothingAndShowEveryReaderTheSame) {
  const Range range{layout.free_blocks[raw(View::kUnmarked)].at(7), 20 * sizeof(FreeBlock)};
  const std::string first = alice.load(range.address, range.length).text();
  EXPECT_EQ(alice.load(range.address, range.length).text(), first);
  EXPECT_EQ(bob.load(range.address, range.length).text(), first);
}

TEST_F(FreeSummaries, QuietCountsOnlyWhatOthersDid) {
  rig.claim(bob.at(kStart + 1s), 0);
  rig.claim(alice.at(kStart + 2s), 1);
  rig.claim(alice.at(kStart + 3s), 2);
  EXPECT_EQ(alice.at(kStart + 5s).read<Room>(layout.room.start).quiet, 4s);
  EXPECT_EQ(bob.at(kStart + 5s).read<Room>(layout.room.start).quiet, 2s);
}

TEST_F(FreeSummaries, AreRefusedToTheFencedAndInPartsOfRecords) {
  EXPECT_EQ(alice.load(layout.room.start, sizeof(Room) + 8).status(), Status::kBadRequest);
  EXPECT_EQ(alice.load(layout.free_blocks[0].start + 8, sizeof(FreeBlock)).status(), Status::kBadRequest);
  EXPECT_EQ(alice.load(layout.marks.end(), sizeof(Mark)).status(), Status::kBadRequest);
  EXPECT_EQ(alice.store(layout.marks.start, 1), Status::kBadRequest);
  EXPECT_EQ(alice.swap(layout.room.start, 0, 1), Status::kBadRequest);
  rig.fence(alice);
  EXPECT_EQ(alice.load(layout.room.start, sizeof(Room)).status(), Status::kFenced);
  EXPECT_EQ(mark(0, 1), Status::kFenced);
  EXPECT_EQ(bob.read<uint64_t>(layout.marks.start), 0);
}

}  // namespace
}  // namespace tenure::device
