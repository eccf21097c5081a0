#include "core/net/spare_cores.h"

#include <gtest/gtest.h>

namespace tenure::net {
namespace {

TEST(SpareCores, LeavesOneForTheCaller) {
  EXPECT_EQ(SpareCores(1).count({}), 0);
  EXPECT_EQ(SpareCores(3).count({}), 2);
}

TEST(SpareCores, FallsWhileThreadsLoseTheirCoresAndThenRecovers) {
  SpareCores cores(3);
  const Instant start(1h);
  cores.note(100ms, 90ms);
  EXPECT_EQ(cores.count(start), 2);
  for (const unsigned left : {1, 0, 0}) {
    cores.note(100ms, 50ms);
    EXPECT_EQ(cores.count(start), left);
  }
  EXPECT_EQ(cores.count(start + 600ms), 1);
  EXPECT_EQ(cores.count(start + 1min), 2);
}

}  // namespace
}  // namespace tenure::net
