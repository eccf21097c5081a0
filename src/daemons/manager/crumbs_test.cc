#include <gtest/gtest.h>

#include "daemons/manager/water_level.h"

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;

// A want that crumbs could meet would be worth one claim a round, and so would never rise.
TEST(Crumbs, AreNoPartOfTheRoomForASmallClaimsWant) {
  constexpr uint32_t kClaim = 13;
  constexpr uint32_t kHeld = 3 * (500 - 12) - 100;
  PoolUse pool;
  pool.devices.assign(3, {.counted = true, .answers = true, .capacity = 500, .free = 12, .yielding = 450});
  const WorkerRecord late{
      .held = 100, .want = 3 * kClaim, .claim = kClaim, .flags = kPressed | kWaits, .largest = kClaim};
  pool.hosts.push_back({.head = Head{0}, .workers = {{Slot{}, true, {.held = kHeld, .flags = kEvicts}}}});
  pool.hosts.push_back({.head = Head{1}, .refused = true, .workers = {{Slot{}, true, late}}});
  EXPECT_LE(share_room(pool)[0].shares[0], kHeld - late.want);
}

}  // namespace
}  // namespace tenure::manager
