#include "device/server/fair_queue.h"

#include <gtest/gtest.h>

namespace tenure::server {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  FairQueue::Share& host(unsigned head) { return shares_.at(head); }

  // Each host always has work, in pieces of its own cost. Returns the time that each got.
  std::vector<Duration> serve(const std::vector<Duration>& costs, Duration total) {
    std::vector<Duration> got(costs.size());
    while (total > 0s) {
      unsigned next = 0;
      for (unsigned head = 1; head < costs.size(); ++head) {
        if (queue_.rank(host(head)) < queue_.rank(host(next))) next = head;
      }
      queue_.charge(host(next), costs[next]);
      got[next] += costs[next];
      total -= costs[next];
    }
    return got;
  }

  FairQueue queue_;
  std::array<FairQueue::Share, 10> shares_;
};

TEST_F(FairQueueTest, HostsGetEqualTimeWhateverTheirRequestsCost) {
  for (const Duration got : serve({1us, 30us, 500us}, 300ms)) EXPECT_NEAR(in_seconds(got), 0.1, 0.001);
}

TEST_F(FairQueueTest, AHostThatAsksLittleGoesAheadOfAllThatFlood) {
  for (int i = 0; i < 100; ++i) {
    serve({20us, 20us, 300us}, 1ms);
    for (unsigned head = 0; head < 3; ++head) ASSERT_LT(queue_.rank(host(9)), queue_.rank(host(head)));
    queue_.charge(host(9), 10us);
  }
}

TEST_F(FairQueueTest, ALongRestBuysOnlyAShortLead) {
  serve({10us}, 100ms);
  EXPECT_GT(serve({10us, 10us}, 2ms)[0], 800us);
}

}  // namespace
}  // namespace tenure::server
