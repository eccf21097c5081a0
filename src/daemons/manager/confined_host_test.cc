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

// Each releases its oldest claim when it is refused.
void compete(ManagedPool& pool, std::initializer_list<TestHost*> hosts, Duration time) {
  for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(2ms)) {
    for (TestHost* host : hosts) {
      if (host->claim({kClaim}) || host->held.empty()) continue;
      host->core.drop(std::move(host->held.front()));
      host->held.erase(host->held.begin());
    }
  }
}

// The cache pays with parts of claims.
TEST(ConfinedHost, GetsItsShareFromAnIdleCache) {
  ManagedPool pool(2, kEach);
  TestHost cache(pool, 1);
  TestHost confined(pool, 0, 1);
  fill(cache);
  compete(pool, {&confined}, 3s);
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
  compete(pool, {&cache, &confined}, 10s);
  EXPECT_GT(confined.blocks(), 0.9 * kEach);
  EXPECT_GT(cache.blocks(), 0.9 * kQuota);
}

TEST(ConfinedHost, SharesItsDeviceWithAnother) {
  ManagedPool pool(2, kEach);
  TestHost cache(pool, 1, 1);
  TestHost confined(pool, 0, 1);
  fill(cache);
  compete(pool, {&cache, &confined}, 10s);
  EXPECT_GT(confined.blocks(), 0.9 * kEach / 2);
  EXPECT_GT(cache.blocks(), 0.9 * kEach / 2);
}

}  // namespace
}  // namespace tenure::manager
