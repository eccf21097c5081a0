#include "device/server/lane_threads.h"

#include <gtest/gtest.h>

namespace tenure::server {
namespace {

unsigned settle(LoadMeter& meter, double cores) {
  unsigned threads = 0;
  for (int i = 0; i < 200; ++i)
    threads = meter.threads_for(Duration(static_cast<int64_t>(cores * 200'000)), 200us, 8);
  return threads;
}

TEST(LoadMeter, AsksForThreadsInProportionToTheLoad) {
  LoadMeter meter;
  EXPECT_EQ(settle(meter, 0.8), 1);
  EXPECT_EQ(settle(meter, 2.75), 5);
  EXPECT_EQ(settle(meter, 20), 8);
  EXPECT_EQ(settle(meter, 0.9), 2);
  EXPECT_EQ(meter.threads_for(0s, 1s, 8), 1);
}

TEST(LoadMeter, ThreadsThatAreAlwaysBusyGetHelpWithinMilliseconds) {
  LoadMeter meter;
  unsigned threads = 1;
  for (int i = 0; i < 10; ++i) threads = meter.threads_for(threads * 200us, 200us, 8);
  EXPECT_EQ(threads, 8);
}

TEST(LoadMeter, ALoadNearTheLimitDoesNotWakeAThreadOverAndOver) {
  LoadMeter meter;
  ASSERT_EQ(settle(meter, 0.9), 2);
  EXPECT_EQ(settle(meter, 0.8), 2);
}

}  // namespace
}  // namespace tenure::server
