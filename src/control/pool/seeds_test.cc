#include "control/pool/seeds.h"

#include <gtest/gtest.h>

#include "control/pool/policy.h"
#include "core/base/temp_folder.h"

namespace tenure::control {
namespace {

constexpr Head kHost{};
constexpr uint64_t kThen = 1'700'000'000'000;

cluster::Config saying(std::optional<bool> share_cache, uint32_t holder = 0) {
  cluster::Config config;
  config.hosts.push_back(
      {.holder = holder, .share_cache = share_cache == true, .ends_membership = share_cache == false});
  return config;
}

bool admits(const std::vector<MemberSettings>& all, uint32_t holder = 0) {
  Policy policy;
  for (const MemberSettings& members : all) policy.merge({.members = members});
  return parse_policy(format_policy(policy)).membership(kHost).admits(holder);
}

class Seeding : public testing::Test {
 protected:
  Seeds with_file(const std::string& text) const {
    replace_file(disk_ / "members.json", text);
    return Seeds(disk_.path());
  }

  const TempFolder disk_;
  const Seeds fresh_{disk_.path()};
  const MemberSettings listed_ = fresh_.of_a_device(saying(true));
};

TEST_F(Seeding, OnlyADevicesTrueAdmitsAndOnlyThatHolder) {
  EXPECT_TRUE(admits({listed_, fresh_.of_a_device(saying(std::nullopt))}));
  EXPECT_FALSE(admits({listed_}, 1));
  EXPECT_FALSE(admits({fresh_.of_a_manager(saying(true)), fresh_.of_a_device(saying(std::nullopt))}));
}

TEST_F(Seeding, AFalseOutranksEveryTrueInAnyOrderButNoCommand) {
  const MemberSettings edited{{kHost, {0, kThen, true}}};
  const MemberSettings commanded{{kHost, MemberSetting::of(0, Setting(1, 0, 0))}};
  for (const MemberSettings& ended :
       {fresh_.of_a_device(saying(false)), fresh_.of_a_manager(saying(false))}) {
    EXPECT_FALSE(admits({listed_, edited, ended}));
    EXPECT_FALSE(admits({ended, edited, listed_}));
    EXPECT_TRUE(admits({ended, commanded, ended}));
    EXPECT_TRUE(admits({ended, fresh_.of_a_device(saying(true, 1))}, 1));
  }
}

TEST_F(Seeding, TheSamplesEndOutlastsAnEarlierEditButNotALaterOneOrItsHolder) {
  const Seeds upgraded = with_file(read_file(TENURE_FORMATS "/members.json"));
  const MemberSettings earlier{{kHost, {0, kThen - 1, true}}};
  const MemberSettings later{{kHost, {0, kThen + 1, true}}};
  EXPECT_FALSE(admits({earlier, upgraded.of_a_device(saying(true))}));
  EXPECT_FALSE(admits({earlier, upgraded.of_a_manager(saying(true))}));
  EXPECT_TRUE(admits({later, upgraded.of_a_manager(saying(false))}));
  EXPECT_FALSE(admits({later, upgraded.of_a_device(saying(false))}));  // which has kept the host out
  EXPECT_TRUE(admits({upgraded.of_a_device(saying(true, 1))}, 1));
}

TEST_F(Seeding, AFileThatSawNoEditOrIsSpoiltAddsNothing) {
  for (const char* text : {R"({"members": [{"head": 0, "holder": 0, "edited": 0, "share_cache": false}]})",
                           R"({"members": [{"head": 4000}]})", "[", ""}) {
    EXPECT_EQ(with_file(text).of_a_device(saying(true)), listed_) << text;
    EXPECT_EQ(with_file(text).of_a_manager(saying(true)), MemberSettings()) << text;
  }
}

}  // namespace
}  // namespace tenure::control
