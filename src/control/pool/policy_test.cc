#include "control/pool/policy.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "core/base/system.h"

namespace tenure::control {
namespace {

Policy any_policy() {
  const auto setting = [] {
    return Setting(*rc::gen::inRange(0, 4), *rc::gen::inRange(0, 9), *rc::gen::arbitrary<uint32_t>());
  };
  Policy policy{{setting(), setting(), setting(), setting()}};
  for (int left = *rc::gen::inRange(0, 4); left > 0; --left) {
    policy.heads[*rc::gen::element(Head{0}, Head{1}, Head{1023})] = {setting(), setting(), setting(),
                                                                     setting()};
    const uint32_t holder = *rc::gen::inRange(0, 2);
    const bool is_member = *rc::gen::arbitrary<bool>();
    policy.members[*rc::gen::element(Head{0}, Head{1023})] = *rc::gen::element(
        MemberSetting::seed(holder, is_member), MemberSetting(holder, 1'700'000'000'000, is_member),
        MemberSetting::of(holder, Setting(setting().counter(), 0, is_member ? 0 : 1)));
    policy.merge(
        *rc::gen::element<uint64_t>(1, UINT64_MAX),
        {*rc::gen::element<std::string>("", "né"), {setting(), setting(), {setting().counter(), 8, 50}}});
  }
  return policy;
}

Policy merged(Policy ours, const Policy& theirs) {
  ours.merge(theirs);
  return ours;
}

RC_GTEST_PROP(Policy, MergesInAnyOrderAnyNumberOfTimes, ()) {
  const Policy a = any_policy();
  const Policy b = any_policy();
  const Policy c = any_policy();
  RC_ASSERT(merged(merged(a, b), c) == merged(merged(c, a), merged(b, a)));
}

RC_GTEST_PROP(Policy, HasAHigherVersionOfRulesWheneverAMergeChangesOne, ()) {
  const auto any_rule = [] { return Setting(*rc::gen::inRange(1, 3), 8, *rc::gen::arbitrary<uint32_t>()); };
  const Policy before{.namespaces = {{1, {"n", {.limit = any_rule(), .max_age = any_rule()}}}}};
  const Policy after = merged(before, {.namespaces = {{1, {"n", {.max_age = any_rule()}}}}});
  RC_ASSERT((after.rules_version() > before.rules_version()) == (after != before));
}

// With values that commands can give.
Policy any_ordered_policy() {
  const auto within = [](Setting& setting, uint32_t least, uint32_t most) {
    setting = {setting.counter(), setting.author(), least + setting.value() % (most - least + 1)};
  };
  Policy policy = any_policy();
  within(policy.pool.silence_ms, kShortestSilence / 1ms, kLongestSilence / 1ms);
  within(policy.pool.split, 0, kMaxDevices);
  for (auto& [head, settings] : policy.heads) {
    within(settings.quota, 0, kMaxPoolBlocks + 1);
    const auto cause =
        *rc::gen::element(FenceCause::kOperator, FenceCause::kReclaim, FenceCause::kKeyRevoked);
    settings.fence = {settings.fence.counter(), raw(cause), settings.fence.value()};
  }
  return policy;
}

RC_GTEST_PROP(Policy, SurvivesItsFile, ()) {
  const Policy policy = any_ordered_policy();
  RC_ASSERT(parse_policy(format_policy(policy)) == policy);
}

RC_GTEST_PROP(Quota, PartsAddUpAndNeverGrowWithLessQuotaOrMoreDevices, ()) {
  std::vector<Site> sites(*rc::gen::inRange<size_t>(2, kMaxDevices + 1));
  for (Site& site : sites) site.blocks = *rc::gen::element<BlockCount>(1, 3, 512, 1000, 1 << 22);
  const BlockCount quota =
      *rc::gen::oneOf(rc::gen::inRange<BlockCount>(1, 100), rc::gen::just(kMaxPoolBlocks));
  const std::vector<BlockCount> parts = split_quota(quota, sites);
  const std::vector<BlockCount> of_less = split_quota(quota - 1, sites);
  const std::vector<BlockCount> among_fewer = split_quota(quota, std::span(sites).first(sites.size() - 1));
  RC_ASSERT(std::reduce(parts.begin(), parts.end()) == quota);
  for (size_t device = 0; device < sites.size(); ++device) {
    RC_ASSERT(of_less[device] <= parts[device]);
    if (device < among_fewer.size()) RC_ASSERT(parts[device] <= among_fewer[device]);
  }
}

// A manager adds up the removals that it hears of, and may not have heard of the device that is left.
TEST(Quota, HasNoPartsOnceEveryKnownDeviceIsRemoved) {
  const std::vector<Site> sites(2, Site{.blocks = 512, .removed = true});
  EXPECT_EQ(split_quota(7, sites), (std::vector<BlockCount>{0, 0}));
}

TEST(Policy, AnEarlierFoundingOnlyFillsWhatALaterOneNeverSet) {
  Policy old{.founded = 1};
  old.heads[Head{0}] = {.banned = {9, 8, 0}, .key_floor = {0, 0, 4}, .quota = {7, 8, 11}, .fence = {5, 2, 0}};
  Policy young{.founded = 2};
  young.heads[Head{0}] = {.banned = {1, 8, 1}, .key_floor = {0, 0, 2}};
  for (const Policy& both : {merged(old, young), merged(young, old)}) {
    const HeadPolicy& head = both.heads.at(Head{0});
    EXPECT_EQ(std::tuple(both.founded, head.banned.value(), head.key_floor.value(), head.limit(), head.fence),
              std::tuple(2, 1, 4, 10, Setting()));
  }
  // A device that has the old setting must be able to take the young one.
  EXPECT_GT(merged(young, old).heads.at(Head{0}).banned, old.heads.at(Head{0}).banned);
}

TEST(Policy, KeepsTheDrainsOfTheLastReleaseUntilEachIsChanged) {
  Policy policy = parse_policy(
      R"({"version": 1, "pool": {"draining": {"counter": 3, "author": 8, "value": 6}}, "heads": []})");
  policy.devices[2].duty = {1, 8, raw(Duty::kServing)};
  policy.founded = UINT64_MAX;
  policy.pool_name = 7;
  EXPECT_EQ(std::tuple(policy.drains(0), policy.drains(1), policy.drains(2)), std::tuple(false, true, false));
  EXPECT_EQ(parse_policy(format_policy(policy)), policy);
}

TEST(Policy, ReadsAndWritesTheSample) {
  const std::string sample = read_file(TENURE_FORMATS "/policy.json");
  const Policy policy = parse_policy(sample);
  EXPECT_EQ(policy.pool.silence(), 5s);
  EXPECT_EQ(policy.heads.at(Head{3}).banned, Setting(3, 8, 1));
  EXPECT_EQ(policy.heads.at(Head{3}).limit(), 512);
  EXPECT_EQ(FenceCause{policy.heads.at(Head{7}).fence.author()}, FenceCause::kKeyRevoked);
  EXPECT_EQ(policy.membership(Head{7}), MemberSetting::of(1, Setting(2, 0, 0)));
  EXPECT_EQ(format_policy(policy), sample);
  EXPECT_EQ(parse_policy("\xEF\xBB\xBF" + sample + "\r\n"), policy);
}

TEST(Policy, OpensTheFileOfVersion2WithItsEditsOfMembers) {
  Policy expected = parse_policy(read_file(TENURE_FORMATS "/policy.json"));
  expected.members = {{Head{3}, expected.membership(Head{3})}};
  EXPECT_TRUE(expected.membership(Head{3}).ends(0));
  EXPECT_EQ(parse_policy(read_file(TENURE_FORMATS "/policy-2.json")), expected);
}

TEST(Policy, ALaterFoundingsCommandOnAMemberOutranksAnEarlierOnes) {
  for (const uint32_t end : {0, 1}) {
    const Policy earlier{.founded = 1,
                         .members = {{Head{0}, MemberSetting::of(0, Setting(900, 0, 1 - end))}}};
    const Policy later{.founded = 2, .members = {{Head{0}, MemberSetting::of(0, Setting(5, 0, end))}}};
    EXPECT_EQ(merged(earlier, later).membership(Head{0}), later.membership(Head{0}));
    // A device's word can only be raised.
    EXPECT_EQ(merged(later, earlier).membership(Head{0}), MemberSetting::of(0, Setting(901, 0, end)));
    const Policy seeded{.founded = 2, .members = {{Head{0}, MemberSetting::seed(0, end == 0)}}};
    EXPECT_EQ(merged(seeded, earlier).members, earlier.members);
    EXPECT_TRUE(seeded.is_blank());
    EXPECT_EQ(earlier.highest_counter(), 900);
  }
}

TEST(Policy, OpensTheFileOfVersion1WithEverySetting) {
  Policy expected = parse_policy(read_file(TENURE_FORMATS "/policy.json"));
  expected.managers = {};
  expected.members = {};
  expected.servers = {};
  EXPECT_EQ(parse_policy(read_file(TENURE_FORMATS "/policy-1.json")), expected);
}

TEST(Policy, RefusesWhatNoCommandWouldSet) {
  const auto file = [](std::string_view name, int author, uint32_t value, bool of_a_head) {
    const std::string setting =
        fmt::format(R"("{}": {{"counter": 1, "author": {}, "value": {}}})", name, author, value);
    return fmt::format(R"({{"version": 1, "pool": {{{}}}, "heads": [{{"head": 0{}}}]}})",
                       of_a_head ? "" : setting, of_a_head ? ", " + setting : "");
  };
  EXPECT_EQ(parse_policy(file("silence_ms", 8, 10'000, false)).pool.silence(), 10s);
  EXPECT_TRUE(parse_policy(file("banned", 8, 1, true)).bans(Head{0}));
  for (const std::string& text :
       {file("silence_ms", 8, 10, false), file("silence_ms", 8, UINT32_MAX, false),
        file("split", 0, 65, false), file("silence", 8, 10'000, false), file("fence", 0, 0, true),
        file("baned", 8, 1, true), file("quota", 8, 1 << 30, true)}) {
    EXPECT_THROW(parse_policy(text), std::runtime_error) << text;
  }
}

TEST(Policy, RefusesWhatItWouldMisread) {
  for (
      const char* text : {
          "",
          R"({"version": 4, "pool": {}, "heads": []})",
          R"({"version": 3, "pool": {}, "heads": [],
              "members": [{"head": 0, "holder": 0, "rank": 140737488355327, "share_cache": true}]})",
          R"({"version": 1, "pool": {}})",
          R"({"version": 1, "pool": {}, "heads": [{"head": 1024}]})",
          R"({"version": 1, "pool": {"split": {"counter": 16777216, "author": 0, "value": 0}}, "heads": []})",
          R"({"version": 1, "pool": {"split": {"counter": 0, "author": 0, "value": -1}}, "heads": []})",
      }) {
    EXPECT_THROW(parse_policy(text), std::runtime_error) << text;
  }
}

}  // namespace
}  // namespace tenure::control
