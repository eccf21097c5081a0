#include <gtest/gtest.h>

#include "device/memory/piece.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

TEST(CacheArea, AHintTakesOnlySpareMemoryAndAClearNeedsNone) {
  Rig rig({.members = first_members(2)});
  const Client member = rig.worker(0);
  const Region<HintBucket>& hints = rig.layout.cache_hints;
  const uint64_t own = CacheHint().followed_by(0, Head{0}, kStart).bits();
  rig.device->set_spare_memory(kPageBytes);
  EXPECT_EQ(member.swap(hints.start + kPageBytes, own, 0), Status::kMismatch);
  EXPECT_EQ(member.swap(hints.at(0), 0, own), Status::kOk);
  EXPECT_EQ(member.swap(hints.at(1), 0, own), Status::kOk);
  EXPECT_EQ(member.swap(hints.start + kPageBytes, 0, own), Status::kNoMemory);
  EXPECT_EQ(member.swap(rig.layout.clear_epochs.start, 0, 1), Status::kOk);
}

TEST(CacheArea, AHintThatGetsNoMemoryLeavesAFlagUntilItIsPublishedAgain) {
  Rig rig({.members = first_members(1)});
  Client member = rig.worker(0);
  const Region<HintBucket>& hints = rig.layout.cache_hints;
  const auto is_flagged = [&](Address bucket) {
    return std::ranges::any_of(read_as<HintBucket>(member.load(bucket, sizeof(HintBucket)).payload()),
                               [&](CacheHint hint) { return hint.flags(0, member.now); });
  };
  const uint64_t own = CacheHint().followed_by(0, Head{0}, kStart).bits();
  rig.device->set_spare_memory(0);
  ASSERT_EQ(member.swap(hints.at(3), 0, own), Status::kNoMemory);
  member.now += 24h;
  EXPECT_TRUE(is_flagged(hints.at(3)));
  EXPECT_FALSE(is_flagged(hints.start + kPageBytes));
  rig.device->set_spare_memory(kPageBytes);
  ASSERT_EQ(member.swap(hints.at(4) + sizeof own, 0, own), Status::kOk);
  member.now += 2h;
  EXPECT_TRUE(is_flagged(hints.at(3)));
  member.now += 2h;
  EXPECT_FALSE(is_flagged(hints.at(3)));
}

TEST(CacheArea, AdmitsOnlyTheListedHolderOfAHeadThoughItHasMissedTheRevocations) {
  for (const uint32_t holder : {0, 1, 2}) {
    Rig rig({.members = first_members(1, 1)});
    Identity agent{.key_generation = holder * kGenerationsPerHolder, .role = Role::kAgent};
    ASSERT_EQ(rig.connect(agent).command(Op::kAttach, Attach{rig.record(0).tenancy, 1}), Status::kOk);
    agent.incarnation = rig.record(0).tenancy.number();
    EXPECT_EQ(rig.join(rig.connect(agent)).swap(rig.layout.clear_epochs.start, 0, 1),
              holder == 1 ? Status::kOk : Status::kDenied);
  }
}

}  // namespace
}  // namespace tenure::device
