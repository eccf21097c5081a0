// A host whose file lacks the second of two devices joins a cache that has filled the first.
#include <gtest/gtest.h>

#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

constexpr BlockCount kEach = 1024;
constexpr BlockCount kClaim = 4;

void fill(TestHost& host) {
  host.listen();
  while (host.claim({kClaim})) continue;
}

// The cache pays with parts of claims.
TEST(ConfinedHost, GetsItsShareFromAnIdleCache) {
  ManagedPool pool(2, kEach);
  TestHost cache(pool, 1);
  TestHost confined(pool, 0, 1);
  fill(cache);
  compete(pool, {&confined}, kClaim, 3s);
  EXPECT_GT(confined.blocks(), 0.9 * kEach);
  EXPECT_GT(cache.blocks(), 0.9 * kEach);
}

TEST(ConfinedHost, GetsItsShareFromAHostThatKeepsItsQuota) {
  constexpr uint32_t kQuota = 800;
  control::Policy policy;
  policy.heads[Head{1}].quota = policy.successor({}, 0, kQuota + 1);
  ManagedPool pool(2, kEach, policy);
  TestHost cache(pool, 1);
  TestHost confined(pool, 0, 1);
  pool.pass(2s);
  fill(cache);
  ASSERT_EQ(cache.blocks(), kQuota);
  compete(pool, {&cache, &confined}, kClaim, 10s);
  EXPECT_GT(confined.blocks(), 0.9 * kEach);
  EXPECT_GT(cache.blocks(), 0.9 * kQuota);
}

TEST(ConfinedHost, SharesItsDeviceWithAnother) {
  ManagedPool pool(2, kEach);
  TestHost cache(pool, 1, 1);
  TestHost confined(pool, 0, 1);
  fill(cache);
  compete(pool, {&cache, &confined}, kClaim, 10s);
  EXPECT_GT(confined.blocks(), 0.9 * kEach / 2);
  EXPECT_GT(cache.blocks(), 0.9 * kEach / 2);
}

TEST(ConfinedHost, SharesWithOneThatLacksFewerDevices) {
  for (const auto& [first, second] : {std::pair<size_t, size_t>(2, 1), {3, 2}, {3, 1}}) {
    ManagedPool pool(4, kEach);
    TestHost cache(pool, 1, first);
    TestHost confined(pool, 0, second);
    fill(cache);
    compete(pool, {&cache, &confined}, kClaim, 10s);
    const BlockCount due = std::min(first * kEach / 2, second * kEach);
    EXPECT_GT(confined.blocks(), due * 9 / 10) << first << " " << second;
    EXPECT_GT(cache.blocks(), (first * kEach - due) * 9 / 10) << first << " " << second;
  }
}

}  // namespace
}  // namespace tenure::manager
