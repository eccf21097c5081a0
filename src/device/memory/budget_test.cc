#include "device/memory/budget.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "core/base/cgroup.h"
#include "core/base/temp_folder.h"

namespace tenure::device {
namespace {

constexpr uint64_t kMiB = 1 << 20;

class DefaultBudget : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) const {
    create_directories((root_.path() / name).parent_path());
    std::ofstream(root_.path() / name) << text << '\n';
  }
  uint64_t mebibytes(unsigned devices = 1, BlockCount blocks = 1) const {
    return default_budget(blocks, std::vector(devices - 1, kMaxPoolBlocks), root_.path()) / kMiB;
  }

  TempFolder root_;
};

TEST_F(DefaultBudget, LeavesAQuarterOfTheMachine) {
  EXPECT_NEAR(mebibytes(), 0.75 * sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / kMiB, 2);
}

TEST_F(DefaultBudget, FollowsTheTightestCgroupAndIsSharedAmongDevices) {
  write("proc/self/cgroup", "0::/system.slice/pool.service");
  write("sys/fs/cgroup/system.slice/memory.max", std::to_string(400 * kMiB));
  write("sys/fs/cgroup/system.slice/pool.service/memory.max", "max");
  EXPECT_EQ(mebibytes(), 300);
  EXPECT_EQ(mebibytes(3), 100);
  EXPECT_EQ(mebibytes(1, 1 << 22), 300 - 128);
}

TEST_F(DefaultBudget, LeavesASmallNeighbourOnlyWhatThatCanUse) {
  write("proc/self/cgroup", "0::/pool");
  write("sys/fs/cgroup/pool/memory.max", std::to_string(400 * kMiB));
  EXPECT_EQ(default_budget(1000, std::array{BlockCount{10}}, root_.path()) / kMiB, 280);
}

TEST_F(DefaultBudget, FindsTheLimitOfAContainerUnderCgroupVersion1) {
  write("proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", std::to_string(200 * kMiB));
  EXPECT_EQ(mebibytes(), 150);
}

TEST_F(DefaultBudget, KeepsBelowTheLimitThatThrottles) {
  write("proc/self/cgroup", "0::/pool");
  write("sys/fs/cgroup/pool/memory.max", std::to_string(800 * kMiB));
  write("sys/fs/cgroup/pool/memory.high", std::to_string(400 * kMiB));
  EXPECT_EQ(mebibytes(), 300);
}

using MemoryLeft = DefaultBudget;

TEST_F(MemoryLeft, LeavesOutWhatTheGroupsUseButForTheirCaches) {
  write("proc/self/cgroup", "0::/pod/pool");
  EXPECT_EQ(memory_left(MemoryLimit::kAny, 0, root_.path()), kNoMemoryLimit);
  write("sys/fs/cgroup/pod/memory.max", std::to_string(1024 * kMiB));
  write("sys/fs/cgroup/pod/memory.current", std::to_string(1000 * kMiB));
  write("sys/fs/cgroup/pod/memory.stat",
        fmt::format("shmem {0}\ninactive_file {0}\nactive_file {0}\nslab_reclaimable {0}", 100 * kMiB));
  write("sys/fs/cgroup/pod/pool/memory.high", std::to_string(160 * kMiB));
  EXPECT_EQ(memory_left(MemoryLimit::kHard, 0, root_.path()), (1024 - 700 - 64) * kMiB);
  EXPECT_EQ(memory_left(MemoryLimit::kAny, 50 * kMiB, root_.path()), (160 - 50 - 10) * kMiB);
  write("sys/fs/cgroup/pod/memory.max", std::to_string(720 * kMiB));
  EXPECT_EQ(memory_left(MemoryLimit::kHard, 0, root_.path()), 0);
}

TEST_F(MemoryLeft, CountsAGroupsChildrenUnderCgroupVersion1) {
  write("proc/self/cgroup", "4:memory:/pod");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write("sys/fs/cgroup/memory/pod/memory.limit_in_bytes", std::to_string(1024 * kMiB));
  write("sys/fs/cgroup/memory/pod/memory.usage_in_bytes", std::to_string(1000 * kMiB));
  write("sys/fs/cgroup/memory/pod/memory.stat",
        fmt::format("inactive_file {}\ntotal_inactive_file {}", 100 * kMiB, 300 * kMiB));
  EXPECT_EQ(memory_left(MemoryLimit::kHard, 0, root_.path()), (1024 - 700 - 64) * kMiB);
}

TEST(FairPart, IsEqualButForWhatOthersDoNotWant) {
  EXPECT_EQ(fair_part(90, {}), 90);
  EXPECT_EQ(fair_part(90, {{100}, {30}}), 30);
  EXPECT_EQ(fair_part(90, {{100}, {10}}), 40);
  EXPECT_EQ(fair_part(90, {{35}, {10}}), 45);
}

TEST(FairPart, LeavesOthersWhatTheyKeep) {
  EXPECT_EQ(fair_part(90, {{100, 30}, {100, 20}}), 30);
  EXPECT_EQ(fair_part(90, {{10, 60}, {100}}), 15);
  EXPECT_EQ(fair_part(90, {{100, 95}, {100}}), 0);
}

TEST(SteadyRoom, IgnoresSmallChangesAndAlwaysLeavesSlack) {
  SteadyRoom room;
  const uint64_t first = room.follow(8192 * kMiB);
  EXPECT_EQ(room.follow(8100 * kMiB), first);
  EXPECT_EQ(room.follow(8300 * kMiB), first);
  for (uint64_t bytes = uint64_t{1} << 46; bytes > kMiB; bytes -= bytes / 500) {
    const uint64_t counted = room.follow(bytes);
    EXPECT_LT(counted + counted / 256, bytes);
    EXPECT_GT(counted, bytes / 4 * 3);
  }
}

}  // namespace
}  // namespace tenure::device
