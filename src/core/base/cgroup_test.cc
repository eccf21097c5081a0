#include "core/base/cgroup.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>

#include "core/base/temp_folder.h"

namespace tenure {
namespace {

double quota_with(std::initializer_list<std::pair<const char*, const char*>> files) {
  const TempFolder root;
  for (const auto& [name, text] : files) {
    create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text << '\n';
  }
  return cpu_quota(root.path());
}

TEST(CpuQuota, IsTheTightestOfVersion2) {
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "0::/slice/pool"},
                        {"sys/fs/cgroup/slice/cpu.max", "150000 100000"},
                        {"sys/fs/cgroup/slice/pool/cpu.max", "max 100000"}}),
            1.5);
}

TEST(CpuQuota, IsFoundInAContainerOfVersion1) {
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "4:memory:/docker/a\n3:cpu,cpuacct:/docker/a"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
            0.5);
}

TEST(CpuQuota, IsInfiniteWithNone) {
  EXPECT_EQ(quota_with({}), HUGE_VAL);
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "1:cpu:/"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"}}),
            HUGE_VAL);
}

}  // namespace
}  // namespace tenure
