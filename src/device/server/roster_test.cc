#include "device/server/roster.h"

#include <gtest/gtest.h>

#include <list>

namespace tenure::server {
namespace {

TEST(Roster, StripesLeaveHalfOfAHostsRoomAndOfTheDevices) {
  Roster roster(4, 8);
  const Fd none;
  std::list<Roster::Entry> entries;
  const auto worker = [](uint16_t head) { return Identity{.head = Head{head}, .role = Role::kWorker}; };
  for (const uint16_t head : {0, 1}) {
    for (int count = 0; count < 2; ++count) {
      EXPECT_TRUE(roster.has_room_for_extra(worker(head)));
      entries.emplace_back(roster, worker(head), none);
    }
    EXPECT_FALSE(roster.has_room_for_extra(worker(head)));
  }
  EXPECT_FALSE(roster.has_room_for_extra(worker(2)));
}

}  // namespace
}  // namespace tenure::server
