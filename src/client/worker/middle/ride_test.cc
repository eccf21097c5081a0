// Refills that leave in the packets of small writes.
#include <gtest/gtest.h>

#include <random>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

// One cache that has filled two devices, and inserts 200 times a second.
class Riding : public testing::Test {
 protected:
  void SetUp() override {
    core.update(grant_on_new_devices(pool, 2, 8 * kSegmentBlocks));
    for (bool full = false; !full; pool.pass(10ms)) {
      core.claim({16}, 1s, [&](Result<Handle> claim) {
        claim.ok() ? kept.push_back(std::move(claim).value()) : void(full = true);
      });
    }
    std::ranges::shuffle(kept, random);
    core.refill().open(4096, false, 1s, [](const Result<>&) {});
    packets_for_an_insert();
  }

  double packets_for_an_insert() {
    constexpr int kInserts = 1000;
    std::set<Instant> packets;
    pool.loses_reply = [&] {
      packets.insert(pool.now());
      return false;
    };
    misses = 0;
    for (int count = 0; count < kInserts; ++count, pool.pass(random() % 10'000 * 1us)) insert();
    pool.loses_reply = [] { return false; };
    return static_cast<double>(packets.size()) / kInserts;
  }

  void insert() {
    const Stock::Taken taken = core.stock().take(4, pool.uptime(), /*evicts=*/true);
    for (BlockCount freed = 0; freed < taken.lack; kept.pop_front()) {
      freed += kept.front()->entries.size();
      core.stock().drop({.holding = kept.front().detach(), .evicted = true});
    }
    core.attend();
    if (taken.holding == nullptr) return void(++misses);
    const Handle& claim = kept.emplace_back(Handle::adopt(taken.holding));
    core.access(claim, 0, Source(stamp), 1s, [](const Result<>& result) { EXPECT_TRUE(result.ok()); });
  }

  control::TestPool pool;
  WorkerCore core{pool};
  Task<> beating = keep_beating(pool, 0);
  std::mt19937 random{1};
  std::deque<Handle> kept;
  const Bytes stamp{64};
  unsigned misses = 0;
};

TEST_F(Riding, AFullPoolsRefillsMostlyNeedNoPacketOfTheirOwn) {
  EXPECT_LT(packets_for_an_insert(), 1.15);
  EXPECT_EQ(misses, 0);
}

}  // namespace
}  // namespace tenure::worker
