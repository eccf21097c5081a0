#include "device/memory/budget.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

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
    return default_budget(blocks, devices, root_.path()) / kMiB;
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

TEST_F(DefaultBudget, FindsTheLimitOfAContainerUnderCgroupVersion1) {
  write("proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", std::to_string(200 * kMiB));
  EXPECT_EQ(mebibytes(), 150);
}

}  // namespace
}  // namespace tenure::device
