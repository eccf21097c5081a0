// What listeners lose for runs that cannot have room, with real managers and workers on the simulated clock.
#include <gtest/gtest.h>

#include "control/offers/request.h"
#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

constexpr BlockCount kBlocks = 16 * kSegmentBlocks;

// In each segment the holder has one claim and the cache half of the blocks.
class HopelessRun : public testing::TestWithParam<bool> {
 protected:
  HopelessRun() {
    while (cache.claim({8})) continue;
    cache.release_if([](PoolBlock block) { return block % kSegmentBlocks == 0; });
    while (holder.claim({8})) continue;
    cache.release_if([](PoolBlock block) { return block % kSegmentBlocks > kSegmentBlocks / 2; });
    cache.listen();
    pool.pass(5s);
    before = cache.blocks();
  }
  // One that does not wait comes so seldom that it leaves only wishes.
  void want_a_run_for(Duration time) {
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(GetParam() ? 0ms : 1500ms))
      ASSERT_FALSE(other.claim({.blocks = kSegmentBlocks, .contiguous = true, .wait = GetParam()}, 5s));
  }

  ManagedPool pool{1, kBlocks};
  TestHost holder{pool, 0};
  TestHost cache{pool, 1};
  TestHost other{pool, 2};
  BlockCount before = 0;
};

TEST_P(HopelessRun, CostsNothingBesideAHolderThatDoesNotListen) {
  want_a_run_for(10s);
  EXPECT_EQ(cache.blocks(), before);
}

TEST_P(HopelessRun, CostsOnePlaceBesideAListenerThatStays) {
  holder.listen();
  holder.answers = false;
  want_a_run_for(30s);
  EXPECT_GE(cache.blocks(), before - kSegmentBlocks / 2);
}

TEST_P(HopelessRun, CostsEverFewerPlacesOfAListenerThatKeepsSomeOfEach) {
  holder.release_if([](PoolBlock /*block*/) { return true; });
  cache.is_in_use = [](PoolBlock block) { return block % 32 == 16; };
  want_a_run_for(30s);
  EXPECT_GE(cache.blocks(), before - 3 * kSegmentBlocks / 2);
}

TEST_P(HopelessRun, DoesNotKeepAShorterOneFromItsPlace) {
  other.core.claim({.blocks = kSegmentBlocks, .contiguous = true, .wait = GetParam()}, 10s,
                   [](const Result<worker::Handle>&) {});
  pool.pass(2500ms);
  TestHost asker(pool, 3);
  const ClaimRequest shorter{.blocks = 320, .contiguous = true};
  ASSERT_FALSE(asker.claim(shorter));
  pool.pass(3s);
  EXPECT_TRUE(asker.claim(shorter));
}

INSTANTIATE_TEST_SUITE_P(Waits, HopelessRun, testing::Bool());

TEST(Vacating, AListenerIsAskedToMakeRoomForItsOwnWaitingRun) {
  ManagedPool pool(1, 2 * kSegmentBlocks);
  TestHost host(pool, 0);
  ASSERT_TRUE(host.claim({2 * kSegmentBlocks}));
  host.release_if([](PoolBlock block) { return block % 8 != 0; });
  host.listen();
  EXPECT_TRUE(host.claim({.blocks = kSegmentBlocks, .contiguous = true, .wait = true}, 3s));
}

TEST(Vacating, RequestsToDefragmentGiveWayToAnOperators) {
  control::TestPool pool;
  const device::Rig& rig = pool.add(kSegmentBlocks);
  Channel channel(pool, pool.sites[0].endpoint, Credential{rig.manager.identity()});
  for (const offers::Wish wish : {offers::Wish::kDefragment, offers::Wish::kRange}) {
    for (size_t count = 0; count <= offers::kRequestsPerHead; ++count) {
      offers::Request request{.count = 1, .wish = wish};
      EXPECT_EQ(pool.run(offers::post_request(channel, rig.layout, Head{}, request, 1min)),
                count < offers::kRequestsPerHead ? Status::kOk : Status::kQuota);
    }
  }
}

}  // namespace
}  // namespace tenure::manager
