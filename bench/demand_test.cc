#include "bench/demand.h"

#include <gtest/gtest.h>

namespace tenure::bench {
namespace {

Workload three_phases() {
  return {.blocks = 80000,
          .hosts = 4,
          .workers_per_host = 2,
          .skew = 1,
          .kinds = {{.space = 3}, {.space = 1}},
          .phases = {{.seconds = 2.5, .rate = 100000, .fill = 0.5, .swing = 0.2},
                     {.seconds = 1, .rate = kClosedLoop, .fill = 1},
                     {.seconds = 2, .rate = 10000, .reshuffle = true}}};
}

std::vector<std::pair<Duration, uint64_t>> calls_of(const Workload& workload, uint32_t worker,
                                                    Duration from = 0s) {
  const Demand demand(workload);
  Arrivals arrivals(workload, demand, worker);
  std::vector<std::pair<Duration, uint64_t>> calls;
  for (arrivals.skip_to(from); arrivals.due() != Duration::max(); arrivals.advance()) {
    calls.emplace_back(arrivals.due(), arrivals.random().next());
  }
  return calls;
}

TEST(Demand, SecondsDoNotStraddlePhases) {
  const Workload workload = three_phases();
  const Demand demand(workload);
  EXPECT_EQ(demand.seconds(), 6);
  EXPECT_EQ(demand.second_at(2499ms).index, 2);
  EXPECT_EQ(demand.second_at(2500ms).index, 3);
  EXPECT_EQ(demand.second_at(2500ms).phase, 1);
  EXPECT_EQ(demand.second_at(1h).index, 5);
}

TEST(Demand, SharesFollowZipfAndAReshuffleOnlyMovesThem) {
  const Workload workload = three_phases();
  const Demand demand(workload);
  std::vector<double> before;
  std::vector<double> after;
  for (uint32_t worker = 0; worker < 8; ++worker) {
    EXPECT_NEAR(demand.share(0, worker), 0.24 / raw(workload.head_of(worker) + 1), 1e-9);
    before.push_back(demand.share(1, worker));
    after.push_back(demand.share(2, worker));
  }
  EXPECT_NE(before, after);
  EXPECT_TRUE(std::ranges::is_permutation(before, after));
}

TEST(Arrivals, ComeAtTheRateWithExponentialGapsAndNoneInAClosedLoop) {
  const auto calls = calls_of(three_phases(), 0);
  const auto before = [&](Duration time) {
    return std::ranges::count_if(calls, [&](auto call) { return call.first < time; });
  };
  EXPECT_NEAR(before(2500ms), 60000, 1000);
  EXPECT_EQ(before(3500ms), before(2500ms));
  EXPECT_GT(before(5500ms), before(3500ms));
  int long_gaps = 0;
  for (int i = 1; i < 50000; ++i) {
    long_gaps += calls[i].first - calls[i - 1].first > from_seconds(1 / 24000.0) ? 1 : 0;
  }
  EXPECT_NEAR(long_gaps / 50000.0, std::exp(-1), 0.01);
}

TEST(Arrivals, DependOnTheSeedAndTheWorkerAlone) {
  Workload workload = three_phases();
  const auto calls = calls_of(workload, 3);
  EXPECT_EQ(calls, calls_of(workload, 3));
  EXPECT_NE(calls, calls_of(workload, 2));
  ++workload.seed;
  EXPECT_NE(calls, calls_of(workload, 3));
}

TEST(Arrivals, AWorkerThatWasAwayGetsTheSameLaterCalls) {
  for (const Duration back : {300ms, 1700ms, 3000ms, 4200ms, 9000ms}) {
    auto calls = calls_of(three_phases(), 1);
    std::erase_if(calls, [&](auto call) { return call.first < back; });
    EXPECT_EQ(calls_of(three_phases(), 1, back), calls);
  }
}

TEST(Targets, SplitTheFillAndSwingAboutIt) {
  const Workload workload = three_phases();
  const Demand demand(workload);
  const Targets targets(workload, demand, 0);
  EXPECT_NEAR(targets.at(3s, 1, 0), 80000 * 0.24 * 0.75, 1e-6);
  std::vector<double> swing;
  for (Duration time{}; time < 20s; time += 10ms) swing.push_back(targets.at(time, 0, 1));
  EXPECT_NEAR(std::ranges::min(swing), 2400 * 0.8, 1);
  EXPECT_NEAR(std::ranges::max(swing), 2400 * 1.2, 1);
}

}  // namespace
}  // namespace tenure::bench
