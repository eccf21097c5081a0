#include "bench/histogram.h"

#include <gtest/gtest.h>

#include "bench/random.h"

namespace tenure::bench {
namespace {

TEST(Histogram, NothingGivesZero) { EXPECT_EQ(Histogram().quantile_us(0.99), 0); }

TEST(Histogram, QuantilesAreWithinOneBucketOfTheSortedValues) {
  Random random(1);
  Histogram histogram;
  std::vector<double> values;
  for (int i = 0; i < 100000; ++i) {
    const Duration latency(static_cast<int64_t>(std::pow(10, 3 + 7 * random.unit())));
    histogram.add(latency);
    values.push_back(static_cast<double>(latency.count()) / 1e3);
  }
  std::ranges::sort(values);
  for (const double share : {0.01, 0.5, 0.99, 0.999}) {
    const double exact = values[static_cast<size_t>(share * 100000) - 1];
    EXPECT_NEAR(histogram.quantile_us(share), exact, exact / 32) << share;
  }
  EXPECT_EQ(histogram.quantile_us(1), values.back());
}

TEST(Histogram, KeepsValuesPastEitherEnd) {
  Histogram histogram;
  histogram.add(-5ns);
  histogram.add(1h);
  EXPECT_EQ(histogram.count(), 2);
  EXPECT_LT(histogram.quantile_us(0.5), 0.01);
  EXPECT_EQ(Duration(histogram.max_ns), 1h);
}

TEST(Histogram, TwoSlowCallsInAHundredSetThePercentile) {
  Histogram fast;
  Histogram slow;
  for (int i = 0; i < 98; ++i) fast.add(100us);
  for (int i = 0; i < 2; ++i) slow.add(10s);
  fast += slow;
  EXPECT_NEAR(fast.quantile_us(0.5), 100, 3);
  EXPECT_NEAR(fast.quantile_us(0.99), 1e7, 3e5);
}

}  // namespace
}  // namespace tenure::bench
