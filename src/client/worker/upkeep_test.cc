// What a worker's standing loads cost a device's link. Thousands of workers share one.
#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "control/offers/request.h"

namespace tenure::worker {
namespace {

TEST(Upkeep, AReserveCostsUnderTwoKiBASecond) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, 32 * kSegmentBlocks));
  const Task<> beating = keep_beating(pool, 0);
  core.refill().open(4096, true, 1s, [](const Result<>&) {});
  pool.pass(10ms);
  const uint64_t before = pool.bytes_loaded;
  std::vector<Handle> taken;
  for (int take = 0; take < 90; ++take) {
    ASSERT_TRUE(taken.emplace_back(core.take(1)));
    pool.pass(10ms);
  }
  EXPECT_LT(pool.bytes_loaded - before, 2048);
}

// A reserve whose takes are soon dropped.
class SteadyReserve : public testing::Test {
 protected:
  void open(BlockCount most) {
    core.update(grant_on_new_devices(pool, 1, 32 * kSegmentBlocks));
    core.refill().open(most, false, 1s, [](const Result<>&) {});
    pool.pass(10ms);
  }
  size_t packets_a_second(Duration between_takes) {
    std::set<Instant> packets;
    pool.loses_reply = [&] {
      packets.insert(pool.now());
      return false;
    };
    for (int second = 0; second < 8; ++second) {
      if (second == 4) packets.clear();
      for (const Instant end = pool.now() + 1s; pool.now() < end; pool.pass(between_takes)) {
        const Handle claim = core.take(1);
        EXPECT_TRUE(claim);
        if (claim) core.drop(claim);
      }
    }
    pool.loses_reply = [] { return false; };
    return packets.size() / 4;
  }

  control::TestPool pool;
  WorkerCore core{pool};
  Task<> beating = keep_beating(pool, 0);
};

TEST_F(SteadyReserve, ASlowWorkerRefillsSeldomAndItsOtherChoresGoAlong) {
  open(4096);
  EXPECT_LE(packets_a_second(10ms), 16);
  EXPECT_EQ(core.refill().interval(), 125ms);
}

TEST_F(SteadyReserve, ABusyWorkerRefillsOften) {
  open(4096);
  packets_a_second(500us);
  EXPECT_EQ(core.refill().interval(), 25ms);
}

TEST_F(SteadyReserve, ASmallCapMakesRefillsMoreFrequent) {
  open(12);
  packets_a_second(10ms);
  EXPECT_LT(core.refill().interval(), 40ms);
}

// A worker with no agent to ring it, which holds a block and listens for release requests.
class IdleListener : public testing::Test {
 protected:
  void begin() {
    core.update(grant_on_new_devices(pool, 1, kSegmentBlocks));
    core.claim({.blocks = 1}, 1s, [this](Result<Handle> claim) { held = std::move(claim).value(); });
    core.extents().on_release_request([this](const ReleaseRequest& request) { asked += request.amount; });
    pool.pass(1500ms);
  }
  uint64_t request_bytes_in(Duration time) {
    const uint64_t before = pool.bytes_loaded;
    const uint64_t requests = core.router().traffic().requests;
    pool.pass(time);
    const uint64_t others = (core.router().traffic().requests - requests) * sizeof(NarrowFigures);
    return beyond(pool.bytes_loaded - before, others);
  }
  void ask() {
    Channel channel(pool, pool.sites[0].endpoint, {pool.rigs[0].manager.identity()});
    offers::Request request{.first = held->entries[0].block, .count = 1, .wish = offers::Wish::kRange};
    ASSERT_EQ(pool.run(offers::post_request(channel, pool.rigs[0].layout, Head{}, request, 1min)),
              Status::kOk);
  }

  control::TestPool pool;
  WorkerCore core{pool};
  Handle held;
  BlockCount asked = 0;
};

TEST_F(IdleListener, PollsNoRequestsAndHearsOfOneAtOnce) {
  begin();
  EXPECT_EQ(request_bytes_in(5s), 0);
  ask();
  pool.pass(1ms);
  EXPECT_EQ(asked, 1);
}

TEST_F(IdleListener, HearsWithinASecondFromADeviceThatTellsNoNews) {
  pool.features = kRequiredFeatures;
  begin();
  ask();
  pool.pass(1010ms);
  EXPECT_EQ(asked, 1);
}

TEST_F(IdleListener, HearsWithinASecondOfOneThatCameWhileItsLinkWasBroken) {
  begin();
  pool.reset_links();
  pool.pass(10ms);
  pool.reset_links();
  ask();
  pool.pass(1010ms);
  EXPECT_EQ(asked, 1);
}

TEST(Upkeep, ARequestIsReadWhereverItLiesThoughThoseBeforeItAreGone) {
  for (size_t count = 1; count <= offers::kRequestsPerHead; ++count) {
    control::TestPool pool;
    const device::Rig& rig = pool.add(kSegmentBlocks);
    Channel channel(pool, pool.sites[0].endpoint, {rig.manager.identity()});
    std::vector<offers::Request> requests(count);
    for (offers::Request& request : requests) {
      ASSERT_EQ(pool.run(offers::post_request(channel, rig.layout, Head{}, request, 1min)), Status::kOk);
    }
    for (const offers::Request& request : std::span(requests).first(count - 1)) {
      pool.run(offers::retract_request(channel, rig.layout, Head{}, request.until));
    }
    const auto read = pool.run(offers::read_requests(channel, rig.layout, Head{})).value_or(requests);
    ASSERT_EQ(read.size(), 1);
    EXPECT_EQ(read[0].until, requests.back().until);
  }
}

}  // namespace
}  // namespace tenure::worker
