#include "client/worker/router.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

TEST(Router, KeepsTheTicketOfADeviceThatALaterGrantLeavesOut) {
  control::TestPool pool;
  Router router(pool, [] {});
  Grant grant = grant_on_new_devices(pool, 2, kSegmentBlocks);
  router.update(grant);
  grant.devices.pop_back();
  router.update(grant);
  ASSERT_EQ(router.grant().devices.size(), router.devices());
  EXPECT_EQ(router.size_of(router.live()), 2 * kSegmentBlocks);
}

}  // namespace
}  // namespace tenure::worker
