#include <gtest/gtest.h>

#include "device/memory/piece.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

TEST(CacheArea, AHintTakesOnlySpareMemoryAndAClearNeedsNone) {
  Rig rig({.members = {{Head{0}, 0}, {Head{1}, 0}}});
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

}  // namespace
}  // namespace tenure::device
