#include "control/pool/members_file.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/pool/policy.h"
#include "core/base/temp_folder.h"

namespace tenure::control {
namespace {

constexpr uint64_t kThen = 1'700'000'000'000;
constexpr Head kHost{};

// A daemon that starts once with each file.
struct Machine {
  MemberEdits start(bool is_member, uint64_t written, uint32_t holder = 0) const {
    return start_with({.holder = holder, .share_cache = is_member}, written);
  }
  MemberEdits start_with_end(uint64_t written, uint32_t holder) const {
    return start_with({.holder = holder, .ends_membership = true}, written);
  }
  MemberEdits start_with(const cluster::HostConfig& host, uint64_t written) const {
    replace_file(disk / "cluster.toml", "");
    const std::chrono::system_clock::time_point time(written * 1ms);
    last_write_time(disk / "cluster.toml", std::chrono::file_clock::from_sys(time));
    cluster::Config config{.dir = disk.path()};
    config.hosts.push_back(host);
    MembersFile file(disk.path(), first_ran);
    MemberEdits edits = file.follow(config);
    EXPECT_TRUE(file.save());
    return edits;
  }

  uint64_t first_ran = 0;
  TempFolder disk{};
};

TEST(MembersFile, TakesNeitherAFirstFileNorAnOlderOneForAnEdit) {
  for (const bool first : {false, true}) {
    const Machine machine;
    EXPECT_EQ(machine.start(first, kThen), MemberEdits());
    EXPECT_EQ(machine.start(!first, kThen - 2000), MemberEdits());
    EXPECT_EQ(machine.start(!first, kThen + 2000), MemberEdits());
    EXPECT_EQ(machine.start(first, kThen + 4000).at(kHost), MemberEdit(0, kThen + 4000, first));
    EXPECT_EQ(machine.start(!first, kThen + 6000, 1), MemberEdits());
  }
}

TEST(MembersFile, TakesTheEndOfAnUnknownHostOnlyFromALaterFile) {
  const Machine machine;
  EXPECT_EQ(machine.start_with_end(kThen, 0), MemberEdits());
  EXPECT_EQ(machine.start_with_end(kThen - 2000, 1), MemberEdits());
  EXPECT_EQ(machine.start_with_end(kThen + 2000, 2).at(kHost), MemberEdit(2, kThen + 2000, false));
}

TEST(MembersFile, TakesAnEndThoughItMissedTheFileThatHadTheMember) {
  const Machine machine;
  machine.start(false, kThen);
  for (const uint64_t written : {kThen + 2000, kThen + 4000}) {
    const MemberEdits end{{kHost, {0, written, false}}};
    EXPECT_EQ(machine.start_with_end(written, 0), end);
    EXPECT_EQ(machine.start_with_end(written, 0), end);  // a restart does not renew it
  }
}

TEST(MembersFile, TakesAFirstFileForAnEditOnlyIfItIsNewerThanTheMachine) {
  const auto upgraded = [] { return Machine{.first_ran = kThen}; };
  EXPECT_EQ(upgraded().start(true, kThen + 2000), (MemberEdits{{kHost, {0, kThen + 2000, true}}}));
  EXPECT_EQ(upgraded().start_with_end(kThen + 2000, 0), (MemberEdits{{kHost, {0, kThen + 2000, false}}}));
  EXPECT_EQ(upgraded().start(false, kThen + 2000), MemberEdits());
  for (const uint64_t written : {kThen - 2000, kThen}) {
    EXPECT_EQ(upgraded().start(true, written), MemberEdits());
    EXPECT_EQ(upgraded().start_with_end(written, 0), MemberEdits());
  }
}

// See journal/bugs/a-restored-file-readmits-nobody.md.
TEST(MembersFile, ExpectedToFailACopyThatIsPutBackWithItsOldTimeReadmits) {
  const Machine machine;
  machine.start(true, kThen);
  Policy policy{.members = machine.start(false, kThen + 2000)};
  policy.merge_members(machine.start(true, kThen));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(policy.members.at(kHost).shuts_out(0)), "");
}

TEST(MembersFile, OrdersEditsWhoseFilesHaveOneTime) {
  for (const uint64_t written : {uint64_t{1000}, kThen * 2}) {
    const Machine machine;
    Policy policy;
    machine.start(true, written);
    for (const bool is_member : {false, true, false}) {
      policy.merge_members(machine.start(is_member, written));
      EXPECT_EQ(policy.members.at(kHost).is_member(), is_member);
    }
  }
}

TEST(MembersFile, TheSamplesEndOutlastsALateEditAndAFoundingButNotItsHolder) {
  const Machine machine;
  replace_file(machine.disk / "members.json", read_file(TENURE_FORMATS "/members.json"));
  const Policy ended{.founded = 1, .members = machine.start(false, kThen)};
  Policy policy{.founded = 2, .members = {{kHost, {0, kThen - 1, true}}}};
  policy.merge(parse_policy(format_policy(ended)));
  EXPECT_TRUE(policy.members.at(kHost).shuts_out(0));
  EXPECT_FALSE(policy.members.at(kHost).shuts_out(1));
}

}  // namespace
}  // namespace tenure::control
