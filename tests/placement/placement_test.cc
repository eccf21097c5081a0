// Whole workloads on the simulated clock. Each runs at its full size, and at an eighth for every build.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/placement/play.h"

namespace tenure::placement {
namespace {

// The parameter divides the workload.
class Scaled : public testing::TestWithParam<unsigned> {
 protected:
  static bench::Workload load(const std::string& name) {
    return divided(bench::load_workload(TENURE_WORKLOADS "/" + name), GetParam());
  }

  // A full pool is asked for 300,000 inserts in one second, and then for its usual 24,000 a second.
  static std::map<std::string, PhaseFigures> play_burst(unsigned shared_packets_per_second) {
    bench::Workload workload = load("inserts/overload.toml");
    std::erase_if(workload.phases, [](const bench::Phase& phase) { return phase.name == "joining"; });
    for (bench::Phase& phase : workload.phases) {
      phase.absent_hosts = 0;
      if (phase.name == "full" || phase.name == "overload") phase.seconds = 1;
      if (phase.name == "overload") phase.rate *= 2;
    }
    std::map<std::string, PhaseFigures> phases;
    play(workload,
         {.packets_per_second = 70000,
          .reserves = true,
          .shared_packets_per_second = shared_packets_per_second / GetParam()},
         [&](const PhaseFigures& phase) { phases[phase.name] = phase; });
    return phases;
  }
};

TEST_P(Scaled, EvictingWorkersKeepUpInAFullPoolThoughDevicesQueueAndOneIsSlow) {
  constexpr Duration kRoundTrip = 3ms;
  const bench::Workload workload = load("evicting-hall.toml");
  const std::vector<PhaseFigures> phases = play(workload, {kRoundTrip, 70000 / GetParam(), 3});
  for (const PhaseFigures& phase : phases) EXPECT_EQ(phase.kinds[0].timeouts, 0) << phase.name;

  const PhaseFigures& full = phases.back();
  const double inserts = workload.phases.back().rate * workload.phases.back().seconds;
  EXPECT_GT(full.held, 0.985);
  EXPECT_GT(full.kinds[0].grants.size(), 0.98 * inserts);
  EXPECT_LT(full.unanswered, 0.02 * inserts);
  EXPECT_LT(full.missed, 0.05);
  EXPECT_LT(full.kinds[0].grants.percentile(0.99) / kRoundTrip, 50);
}

TEST_P(Scaled, WithNoManagerTheyAreRefusedAfterBoundedWork) {
  constexpr Duration kRoundTrip = 3ms;
  bench::Workload workload = load("evicting-hall.toml");
  workload.phases[2].seconds = 2;
  const PhaseFigures full = play(workload, {kRoundTrip, 70000 / GetParam(), 1, false}).back();
  const double inserts = workload.phases.back().rate * workload.phases.back().seconds;
  EXPECT_GT(full.held, 0.995);
  EXPECT_GT(full.kinds[0].grants.size(), 0.98 * inserts);
  EXPECT_LT(full.kinds[0].refusals.percentile(0.999) / kRoundTrip, 30);
}

TEST_P(Scaled, ListenersThatEvictWhenRefusedAreSeldomRefusedWithRoomThoughFewHostsShareIt) {
  bench::Workload workload = load("evict.toml");
  workload.phases[0].seconds = 0.5;
  for (const PhaseFigures& phase : play(workload, {})) {
    EXPECT_LT(phase.kinds[0].refused_with_room, phase.kinds[0].grants.size() / 100) << phase.name;
  }
}

TEST_P(Scaled, ListenersThatEvictWhenRefusedAreNotRefusedWithRoom) {
  bench::Workload workload = load("evict.toml");
  workload.hosts *= GetParam();  // so that the joiner stays a sixteenth of the load
  workload.phases[0].seconds = 0.5;
  for (const PhaseFigures& phase : play(workload, {})) {
    EXPECT_LT(phase.kinds[0].refused_with_room, phase.kinds[0].grants.size() / 500) << phase.name;
  }
}

TEST_P(Scaled, LittleLiesIdleWhileSlowCachesCatchUpWithQuickOnes) {
  bench::Workload workload = load("inserts/skewed.toml");
  workload.phases.pop_back();
  workload.phases[0].seconds = 0.5;
  workload.phases[1].seconds = 3;
  workload.kinds[0].when_refused = bench::WhenRefused::kReplace;
  EXPECT_GT(play(workload, {}).back().held_contested, 0.992);
}

TEST_P(Scaled, GigabyteClaimsAreGrantedBesideShortRunsInANearlyFullPool) {
  for (const char* name : {"three-sizes.toml", "ragged.toml"}) {
    bench::Workload workload = load(name);
    workload.phases.erase(workload.phases.begin(), workload.phases.end() - 1);
    workload.phases.back().seconds = 12;
    const PhaseFigures tight = play(workload, {}).back();
    const KindFigures& extents = tight.kinds.back();
    EXPECT_GT(tight.held, 0.85) << name;
    EXPECT_GT(extents.grants.size(), 99 * extents.refusals.size()) << name;
  }
}

// A known issue.
TEST_P(Scaled, ExpectedToFailGigabyteClaimsAreGrantedInASmallPool) {
  if (GetParam() == 1) GTEST_SKIP() << "it has only one size";
  const KindFigures extents =
      play(bench::load_workload(TENURE_WORKLOADS "/../tests/placement/small-pool.toml"), {})
          .back()
          .kinds.back();
  ASSERT_GT(extents.grants.size(), 300);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(extents.refused_with_room, extents.grants.size() / 100), "");
}

TEST_P(Scaled, AnOverloadOnManyDevicesLetsANewcomerInAndLeavesNothingBehind) {
  bench::Workload workload = load("inserts/overload.toml");
  std::map<std::string, PhaseFigures> phases;
  for (const PhaseFigures& phase : play(workload, {.packets_per_second = 70000,
                                                  .reserves = true,
                                                  .shared_packets_per_second = 68000 / GetParam()})) {
    EXPECT_EQ(phase.kinds[0].timeouts, 0) << phase.name;
    phases[phase.name] = phase;
  }
  EXPECT_LT(phases["full"].kinds[0].grants.percentile(0.99), 5ms);
  EXPECT_GT(phases["overload"].kinds[0].grants.percentile(0.99), 20ms) << "this is no overload";
  EXPECT_GT(phases["joining"].least_held, 0.95);
  EXPECT_GT(phases["joining"].last_host_held, 0.9);
  EXPECT_LT(phases["after"].kinds[0].grants.percentile(0.99), 5ms);
}

TEST_P(Scaled, ANewcomerGetsItsShareThoughWorkersCanSendLessThanTheyAreAsked) {
  if (GetParam() == 1) GTEST_SKIP() << "an eighth shows it";
  bench::Workload workload = load("inserts/overload.toml");
  workload.phases.resize(5);
  const PhaseFigures joining =
      play(workload, {.packets_per_second = 70000, .reserves = true, .shared_packets_per_second = 6000})
          .back();
  EXPECT_GT(joining.last_host_held, 0.9);
}

TEST_P(Scaled, APoolHasRecoveredTwoSecondsAfterABurst) {
  std::map<std::string, PhaseFigures> phases = play_burst(80000);
  EXPECT_GT(phases["overload"].kinds[0].grants.percentile(0.99), 20ms) << "this is no overload";
  EXPECT_LT(phases["after"].kinds[0].grants.percentile(0.99), 5ms);
  EXPECT_LT(phases["after"].unanswered, 100);
  EXPECT_GT(phases["after"].least_held, 0.95);
}

// A known issue. It works off the backlog in time, but its caches are short of blocks until it has.
TEST_P(Scaled, ExpectedToFailAPoolWithFewPacketsToSpareRecoversFromABurstAtItsOwnPace) {
  if (GetParam() == 1) GTEST_SKIP() << "an eighth shows it";
  std::map<std::string, PhaseFigures> phases = play_burst(28000);
  const auto granted = [&](const char* phase) { return phases[phase].kinds[0].grants.size(); };
  ASSERT_LT(phases["full"].unanswered, 100) << "the usual load is too much";
  ASSERT_GT(phases["full"].least_held, 0.95) << "the usual load is too much";
  ASSERT_GT(granted("easing") / 2, (granted("after") + phases["after"].unanswered) / 3)
      << "the pace of the first 2 s could not clear the backlog in 3 s more";
  EXPECT_LT(phases["after"].unanswered, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(phases["after"].least_held, 0.95), "");
}

TEST_P(Scaled, APoolRunsOutOfRoomCalmlyThoughItsWorkersHaveFewPacketsToSpare) {
  bench::Workload workload = load("inserts/overload.toml");
  workload.phases.resize(2);
  const PhaseFigures filling =
      play(workload,
           {.packets_per_second = 70000, .reserves = true, .shared_packets_per_second = 32000 / GetParam()})
          .back();
  EXPECT_GT(filling.held, 0.97);
  EXPECT_LT(filling.kinds[0].grants.percentile(0.99), 50ms);
}

TEST_P(Scaled, TakesWaitForFewStallsAsAPoolFillsOnMachinesThatStall) {
  bench::Workload workload = load("inserts/main-job.toml");
  workload.phases.resize(2);
  workload.phases[0].seconds = 1;
  workload.phases[1].seconds = 2;
  const Conditions conditions{.round_trip = 3ms,
                              .packets_per_second = 12000 / GetParam(),
                              .reserves = true,
                              .stalls = {.longest = 60ms, .part = 0.3}};
  const PhaseFigures filling = play(workload, conditions).back();
  EXPECT_GT(filling.held, 0.94);
  EXPECT_LT(filling.kinds[0].grants.percentile(0.99), 2 * conditions.stalls.longest);
}

// Each round trip starts out far longer than any before it, and no manager is heard from in time.
TEST_P(Scaled, APoolThatStartsOnStarvedDevicesGoesOnServing) {
  if (GetParam() == 1) GTEST_SKIP() << "an eighth shows it";
  bench::Workload workload = load("inserts/overload.toml");
  workload.phases.resize(3);
  for (bench::Phase& phase : workload.phases) phase.rate /= 2;
  const PhaseFigures full =
      play(workload, {.packets_per_second = 1800, .reserves = true, .devices_share_a_core = true}).back();
  const double inserts = workload.phases.back().rate * workload.phases.back().seconds;
  EXPECT_GT(full.kinds[0].grants.within(100ms), inserts / 2);
  EXPECT_GT(full.least_held, 0.88);
}

TEST_P(Scaled, TakesWithALongTailOfSizesSeldomWaitAndThenForOneRoundTrip) {
  bench::Workload workload = load("inserts/eight-heavy.toml");
  workload.phases.back().seconds = 2;
  const Conditions conditions{.packets_per_second = 70000, .reserves = true};
  const Times takes = play(workload, conditions).back().kinds[0].grants;
  EXPECT_EQ(takes.percentile(0.975), 0s);
  EXPECT_LT(takes.percentile(0.99), 2 * conditions.round_trip);
}

// One worker of each host of the main job, with its usual lot.
TEST_P(Scaled, TheBusiestHostsTakesDoNotWaitAcrossASlowNetworkThoughLittleLiesIdle) {
  if (GetParam() == 1) GTEST_SKIP() << "an eighth shows it";
  bench::Workload workload = bench::load_workload(TENURE_WORKLOADS "/inserts/main-job.toml");
  workload.blocks /= 8;
  workload.workers_per_host = 1;
  for (bench::Phase& phase : workload.phases) {
    phase.rate /= 8;
    phase.seconds = std::min(phase.seconds, 5.0);
  }
  const std::vector<PhaseFigures> phases =
      play(workload, {.round_trip = 10ms, .packets_per_second = 70000, .reserves = true});
  for (const PhaseFigures& phase : std::span(phases).last(3)) {
    EXPECT_EQ(phase.kinds[0].grants.percentile(0.99), 0s) << phase.name;
    EXPECT_GT(phase.least_held, 0.965) << phase.name;
  }
}

class Ailing : public testing::TestWithParam<Ailment> {};

TEST_P(Ailing, OneDeviceDelaysFewTakes) {
  const bench::Workload workload = bench::load_workload(TENURE_WORKLOADS "/inserts/ailing.toml");
  for (const PhaseFigures& phase :
       play(workload, {.packets_per_second = 70000, .reserves = true, .ailment = GetParam()})) {
    EXPECT_LT(phase.kinds[0].grants.percentile(0.99), 5ms) << phase.name;
    EXPECT_GT(phase.least_held, 0.95) << phase.name;
  }
}

INSTANTIATE_TEST_SUITE_P(Quick, Ailing,
                         testing::Values(Ailment{.lag = 20ms}, Ailment{.lag = 140ms}, Ailment{.lag = 300ms},
                                         Ailment{.lag = 2s}, Ailment{.loss = 0.2}, Ailment{.slowdown = 400}),
                         [](const auto& each) { return std::to_string(each.index); });
INSTANTIATE_TEST_SUITE_P(Quick, Scaled, testing::Values(8));
INSTANTIATE_TEST_SUITE_P(Whole, Scaled, testing::Values(1));

}  // namespace
}  // namespace tenure::placement
