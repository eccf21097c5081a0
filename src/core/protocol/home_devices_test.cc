#include "core/protocol/home_devices.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace tenure {
namespace {

std::bitset<kMaxDevices> first(size_t devices) {
  return ~std::bitset<kMaxDevices>() >> (kMaxDevices - devices);
}

TEST(HomeDevices, AreDistinctAndLeaveNoDeviceUnusedOrCrowded) {
  for (size_t devices = 1; devices <= kMaxDevices; ++devices) {
    for (const uint32_t hosts : {1, 2, 3, 7, 16, 64, 100, 512, 1024}) {
      std::vector<size_t> load(devices);
      for (Head head{}; raw(head) < hosts; head = head + 1) {
        const std::vector<size_t> homes = home_devices(head, hosts, first(devices));
        ASSERT_EQ(std::set(homes.begin(), homes.end()).size(), homes.size());
        ASSERT_TRUE(homes.size() == std::min(devices, kHomeDevices) || hosts * kHomeDevices < devices);
        for (const size_t home : homes) ++load.at(home);
      }
      const auto [least, most] = std::ranges::minmax(load);
      EXPECT_GT(least, 0) << hosts << " hosts on " << devices;
      EXPECT_LE(most - least, hosts % devices == 0 ? 0 : 3) << hosts << " hosts on " << devices;
    }
  }
}

TEST(HomeDevices, OfOneDevicesHostsLieAllOverThePool) {
  std::set<size_t> others;
  for (Head head{}; raw(head) < 512; head = head + 1) {
    const std::vector<size_t> homes = home_devices(head, 512, first(64));
    if (std::ranges::count(homes, 0) != 0) others.insert(homes.begin(), homes.end());
  }
  EXPECT_GT(others.size(), 32);
}

TEST(HomeDevices, OfFewHostsLieWithinAnyRegularQuarterOfThePool) {
  for (const size_t devices : {16, 32, 64}) {
    for (size_t run = 1; run <= devices / 4; run *= 2) {
      size_t trapped = 0;
      for (Head head{}; raw(head) < 64; head = head + 1) {
        std::array<size_t, 4> in_quarter{};
        for (const size_t home : home_devices(head, 64, first(devices))) ++in_quarter[home / run % 4];
        trapped += std::ranges::max(in_quarter) == kHomeDevices ? 1 : 0;
      }
      // Chance puts a sixty-fourth of them in one of the four.
      EXPECT_LE(trapped, 4) << devices << " devices, in runs of " << run;
    }
  }
}

TEST(HomeDevices, AreNeverRemovedOnes) {
  EXPECT_EQ(home_devices(Head{1}, 8, 0b10110100), (std::vector<size_t>{4, 5, 7, 2}));
  EXPECT_TRUE(home_devices(Head{1}, 8, 0).empty());
}

}  // namespace
}  // namespace tenure
