#include "core/base/numa.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "core/base/system.h"
#include "core/base/temp_folder.h"

namespace tenure {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kFirstNode = 1;  // as a mask

// A machine with nodes of 100, 200 and 400 MiB. The policies are real, and name only the node that all have.
class BoundNodes : public testing::Test {
 protected:
  BoundNodes() {
    write("sys/devices/system/node/has_memory", "0-1,3");
    for (const auto& [node, mib] : {std::pair(0, 100), {1, 200}, {3, 400}}) {
      write(
          fmt::format("sys/devices/system/node/node{}/meminfo", node),
          fmt::format("Node {0} MemTotal: {1} kB\nNode {0} MemFree: {2} kB\nNode {0} Active(anon): 1024 kB\n"
                      "Node {0} Active(file): 1024 kB\nNode {0} Inactive(file): 2048 kB\n"
                      "Node {0} HugePages_Total: 0\nNode {0} SReclaimable: 4096 kB",
                      node, mib << 10, (mib - 30) << 10));
    }
    allow("0-3");
  }
  void SetUp() override {
    if (syscall(SYS_set_mempolicy, MPOL_DEFAULT, nullptr, 0) != 0) GTEST_SKIP() << "no memory policies here";
  }
  ~BoundNodes() override { syscall(SYS_set_mempolicy, MPOL_DEFAULT, nullptr, 0); }

  void write(const std::string& name, const std::string& text) const {
    create_directories((root_.path() / name).parent_path());
    std::ofstream(root_.path() / name) << text << '\n';
  }
  void allow(std::string_view list) const {
    write("proc/self/status", fmt::format("Mems_allowed:\tf\nMems_allowed_list:\t{}\nswitches:\t2", list));
  }
  static void set_own_policy(int mode) { ASSERT_EQ(syscall(SYS_set_mempolicy, mode, &kFirstNode, 64), 0); }
  // As a tmpfs's `mpol` does for each file.
  void set_files_policy(int mode) const {
    const Mapping page(file_, 4096);
    ASSERT_EQ(syscall(SYS_mbind, page.bytes().data(), 4096, mode, &kFirstNode, 64, 0), 0);
  }
  std::optional<LimitedGroup> group() const { return bound_nodes(path_of(file_.get()), root_.path()); }
  uint64_t mebibytes() const { return group().value_or(LimitedGroup{}).limit / kMiB; }

  TempFolder root_;
  Fd file_{memfd_create("memory", MFD_CLOEXEC)};
};

TEST_F(BoundNodes, AreNoneUnderAPolicyThatFallsBack) {
  for (const int mode : {MPOL_PREFERRED, MPOL_INTERLEAVE}) {
    set_own_policy(mode);
    EXPECT_FALSE(group());
  }
}

TEST_F(BoundNodes, AreThoseOfTheCpusetAndLeaveOutTheirCaches) {
  allow("1,3");
  const LimitedGroup two = group().value_or(LimitedGroup{});
  EXPECT_EQ(two.limit, 600 * kMiB);
  EXPECT_EQ(two.used, 2 * (30 - 7) * kMiB);
  allow("1");
  EXPECT_NE(group().value_or(two).id, two.id);
}

TEST_F(BoundNodes, FollowTheFilesPolicyBeforeTheProcesss) {
  set_own_policy(MPOL_BIND);
  EXPECT_EQ(mebibytes(), 100);
  set_files_policy(MPOL_INTERLEAVE);
  EXPECT_FALSE(group());
  set_own_policy(MPOL_PREFERRED);
  set_files_policy(MPOL_BIND);
  EXPECT_EQ(mebibytes(), 100);
}

TEST_F(BoundNodes, CountFromTheCpusetUnderARelativePolicy) {
  allow("1,3");
  set_own_policy(MPOL_BIND | MPOL_F_RELATIVE_NODES);
  EXPECT_EQ(mebibytes(), 200);
}

}  // namespace
}  // namespace tenure
