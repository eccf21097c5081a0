#include "device/server/core_share.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>
#include <vector>

namespace tenure::server {
namespace {

using Cores = std::vector<int>;

Cores listed(const cpu_set_t& set) {
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

cpu_set_t set_of(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  return set;
}

Cores own_cores() {
  cpu_set_t set;
  EXPECT_EQ(sched_getaffinity(0, sizeof set, &set), 0);
  return listed(set);
}

TEST(CoreShare, DevicesDivideWhateverCoresTheyMayUse) {
  const cpu_set_t all = set_of({1, 4, 5, 9, 70});
  EXPECT_EQ(listed(CoreShare{0, 2}.of(all)), (Cores{1, 4}));
  EXPECT_EQ(listed(CoreShare{1, 2}.of(all)), (Cores{5, 9, 70}));
  EXPECT_EQ(listed(CoreShare{4, 5}.of(all)), Cores{70});
}

TEST(CoreShare, EachOfItsThreadsCanHaveACore) {
  const cpu_set_t all = set_of({0, 1, 2, 3});
  EXPECT_EQ(listed(CoreShare{3, 4, 3}.of(all)), (Cores{0, 1, 3}));
  EXPECT_EQ(listed(CoreShare{1, 4, 9}.of(all)), listed(all));
}

TEST(CoreShare, TooFewCoresAreLeftToTheKernel) {
  EXPECT_EQ(listed(CoreShare{2, 3}.of(set_of({0, 1}))), (Cores{0, 1}));
}

TEST(CoreShare, AThreadFollowsTheCoresOfItsProcess) {
  const Cores all = own_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  const auto give_process = [](const Cores& cores) {
    const cpu_set_t set = set_of(cores);
    ASSERT_EQ(sched_setaffinity(getpid(), sizeof set, &set), 0);
  };
  std::jthread([&] {
    const CoreShare second{1, 2};
    give_process({all[0], all[1]});
    second.keep_to();
    EXPECT_EQ(own_cores(), Cores{all[1]});
    give_process({all[0]});
    second.keep_to();
    EXPECT_EQ(own_cores(), Cores{all[0]});
  }).join();
  give_process(all);
}

}  // namespace
}  // namespace tenure::server
