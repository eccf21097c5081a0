#include "bench/search.h"

#include <gtest/gtest.h>

namespace tenure::bench {
namespace {

Json search(double capacity, double breaks_above = 1e12) {
  return search_rate({.phases = {{.seconds = 10}, {.seconds = 5}}}, 1, [&](const Workload& workload) {
    const double rate = workload.phases.at(0).rate;
    return Json{{"promises_held", rate <= breaks_above},
                {"total", {{"ops_per_s", rate}, {"claim_us", {{"p99", rate <= capacity ? 300 : 5000}}}}}};
  });
}

TEST(Search, ComesWithinItsResolutionFromBelow) {
  for (const double capacity : {3e3, 176e3, 2.3e6}) {
    const Json report = search(capacity);
    EXPECT_LE(report["search"]["highest_rate"], capacity);
    EXPECT_GT(report["search"]["highest_rate"], capacity / 1.05);
    EXPECT_EQ(report["total"]["ops_per_s"], report["search"]["highest_rate"]);
  }
}

TEST(Search, EndsIfNoRatePasses) { EXPECT_EQ(search(0)["search"]["highest_rate"], 0); }

TEST(Search, ReportsABrokenPromise) { EXPECT_EQ(search(1e7, 5e5)["promises_held"], false); }

}  // namespace
}  // namespace tenure::bench
