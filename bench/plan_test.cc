#include "bench/plan.h"

#include <gtest/gtest.h>

#include <set>

namespace tenure::bench {
namespace {

std::vector<Injection> plan(std::vector<Fault> faults, uint64_t seed = 1) {
  const Workload workload{.seed = seed,
                          .hosts = 8,
                          .workers_per_host = 2,
                          .skew = 1,
                          .phases = {{.seconds = 10}},
                          .faults = std::move(faults)};
  return plan_faults(workload, Demand(workload));
}

std::set<uint32_t> victims(std::span<const Injection> injections) {
  std::set<uint32_t> indices;
  for (const Injection& injection : injections) indices.insert(injection.index);
  return indices;
}

TEST(Plan, RepeatsDrawAnewAndTheSeedFixesThem) {
  const Fault fault{.at = 1, .count = 2, .seconds = 1.5, .every = 2};
  const std::vector<Injection> injections = plan({fault});
  ASSERT_EQ(injections.size(), 10);
  EXPECT_GT(victims(injections).size(), 2);
  EXPECT_EQ(injections.back().from, 9s);
  EXPECT_EQ(injections.back().until, 10s);
  EXPECT_EQ(injections, plan({fault}));
  EXPECT_NE(injections, plan({fault}, 2));
}

TEST(Plan, ARollingFaultTakesEachTargetInTurn) {
  const std::vector<Injection> injections = plan({{.count = 3, .seconds = 1, .every = 2, .in_turn = true}});
  ASSERT_EQ(injections.size(), 15);
  for (size_t turn = 0; turn < injections.size(); ++turn) EXPECT_EQ(injections[turn].index, turn % 8);
}

TEST(Plan, DrawsOnlyAmongThoseThatAreUp) {
  const std::vector<Injection> injections =
      plan({{.at = 1, .count = 6, .seconds = 5}, {.at = 2, .count = 6, .seconds = 1}});
  EXPECT_EQ(injections.size(), 8);
  EXPECT_EQ(victims(injections).size(), 8);
}

TEST(Plan, OneThatComesBackAtThatMomentIsUp) {
  EXPECT_EQ(plan({{.at = 1, .count = 8, .seconds = 1}, {.at = 2, .count = 8, .seconds = 1}}).size(), 16);
}

TEST(Plan, AHostAndItsPartsHoldEachOtherDown) {
  const std::vector<Injection> injections =
      plan({{.at = 1, .target = Party::kHost, .busiest = true, .seconds = 5},
            {.at = 2, .target = Party::kWorker, .busiest = true, .seconds = 5},
            {.at = 3, .target = Party::kHost, .busiest = true, .seconds = 5},
            {.at = 4, .target = Party::kAgent, .busiest = true, .seconds = 5}});
  EXPECT_EQ(injections.at(0).index, 0);
  EXPECT_EQ(injections.at(1).index / 2, 1);
  EXPECT_EQ(injections.at(2).index, 2);
  EXPECT_EQ(injections.at(3).index, 1);
}

}  // namespace
}  // namespace tenure::bench
