#include "daemons/agent/activity.h"

#include <gtest/gtest.h>

namespace tenure::agent {
namespace {

State with_members(size_t first, size_t count) {
  State state;
  for (size_t at = 0; at < count; ++at) state.members[Slot{} + at].use = Use{first + at};
  return state;
}

// Of the workers from `first` on, which are then all that the host has.
Json totals_after(Activity& activity, size_t first, const std::vector<std::string>& texts, Duration at = {}) {
  std::vector<Json> parsed(texts.size());
  std::map<Use, const Json*> answers;
  for (size_t at = 0; at < texts.size(); ++at)
    answers[Use{first + at}] = &(parsed[at] = Json::parse(texts[at]));
  activity.add(answers, with_members(first, texts.size()), Instant(at));
  return activity.totals();
}

std::string misses(int count, const std::string& name = "a:b") {
  return dump({{"counts", {{"cache:miss::" + name, count}}}, {"busy_by_device", {0, count}}});
}

TEST(Activity, CountsEachEventOnceAndOutlivesItsWorker) {
  Activity activity({});
  for (const int count : {3, 5, 4, 5}) totals_after(activity, 1, {misses(count)});
  const Json totals = totals_after(activity, 2, {misses(2)});
  EXPECT_EQ(totals["cache"]["a:b"]["miss"], 7);
  EXPECT_EQ(totals["busy"], Json::parse("[[1, 7]]"));
}

TEST(Activity, CountsALeaversLastAnswerOnceInAnyOrder) {
  Activity activity({});
  totals_after(activity, 1, {misses(3), misses(1)});
  activity.add_last(Use{1}, Json::parse(misses(5)), {});
  totals_after(activity, 1, {misses(4)});
  activity.add_last(Use{2}, Json::parse(misses(2)), {});
  activity.add_last(Use{3}, Json::parse(misses(10)), {});
  EXPECT_EQ(activity.totals()["cache"]["a:b"]["miss"], 17);
}

TEST(Activity, LeavesOutWhatAnEarlierAgentCounted) {
  Activity activity(with_members(1, 1));
  totals_after(activity, 1, {misses(100)});
  EXPECT_EQ(totals_after(activity, 1, {misses(101)})["cache"]["a:b"]["miss"], 1);
}

TEST(Activity, CountsAnInheritedWorkerFromWhenItFirstJoins) {
  Activity activity(with_members(1, 1));
  for (const int count : {100, 102}) activity.add_first(Use{1}, Json::parse(misses(count)), {});
  activity.add_last(Use{1}, Json::parse(misses(105)), {});
  EXPECT_EQ(activity.totals()["cache"]["a:b"]["miss"], 5);
}

TEST(Activity, NamesTheKeepersEvictionsAlsoAfterTheUserHasLeft) {
  Activity activity({});
  totals_after(activity, 1, {R"({"counts": {"cache:full:7:": 1}})", R"({"counts": {"cache:miss:7:a": 0}})"});
  const std::string keeper = R"({"counts": {"cache:full:7:": 3, "cache:lost:8:": 1}})";
  EXPECT_EQ(totals_after(activity, 1, {keeper})["cache"]["a"]["full"], 3);
  const Json totals = totals_after(activity, 1, {keeper}, 10s);
  EXPECT_EQ(totals["cache"]["a"]["full"], 3);
  EXPECT_EQ(totals["cache"]["(other)"]["lost"], 1);
}

TEST(Activity, NamesEvictionsThatComeBeforeTheirName) {
  Activity activity({});
  const std::string keeper = R"({"counts": {"cache:full:7:": 2}})";
  for (const Duration at : {0s, 3s}) totals_after(activity, 1, {keeper}, at);
  const Json totals = totals_after(activity, 1, {keeper, R"({"counts": {"cache:miss:7:a": 0}})"}, 60s);
  EXPECT_EQ(totals["cache"]["a"]["full"], 2);
  EXPECT_FALSE(totals["cache"].contains("(other)"));
}

TEST(Activity, GivesThePlacesOfEndedNamespacesToNewOnes) {
  Activity activity({});
  for (size_t use = 1; use < 300; ++use) {
    ASSERT_LE(totals_after(activity, use, {misses(1, std::to_string(use))})["cache"].size(),
              kMostCountedNamespaces + 1);
  }
  EXPECT_EQ(activity.totals()["cache"]["299"]["miss"], 1);
}

TEST(Activity, IgnoresNonsense) {
  Activity activity({});
  const Json before = activity.totals();
  EXPECT_EQ(before, totals_after(
                        activity, 1,
                        {"null", "[]", R"({"counts": {"cache:": 1, "cache:miss": 1, "cache:x::a": 1}})",
                         R"({"counts": {"cache:miss::a": "1"}})", R"({"counts": {}, "busy_by_device": 1})"}));
}

}  // namespace
}  // namespace tenure::agent
