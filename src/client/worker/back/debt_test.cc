#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

// Figures lower the share to what the program holds, at each moment of a reserve's filling.
TEST(Debt, NoListenerPaysForARefillThatIsUnanswered) {
  for (Duration lead{}; lead < 120ms; lead += 2ms) {
    control::TestPool pool;
    WorkerCore core(pool);
    core.update(grant_on_new_devices(pool, 1, 4000));
    BlockCount asked = 0;
    core.extents().on_release_request([&](const ReleaseRequest& request) { asked += request.amount; });
    std::optional<Handle> held;
    core.claim({400}, 1s, [&](Result<Handle> claim) { held = claim.value(); });
    const auto set_share = [&](uint32_t share) {
      Figures figures{.polled = device::kStart + pool.now().time_since_epoch(), .counted = 1};
      figures.shares[0] = share;
      figures.most_reserved = 16;
      pool.rigs[0].manager.send_store(pool.rigs[0].layout.figures.at(0), encode_figures(figures, 1));
    };
    set_share(1000);
    pool.pass(10ms);
    pool.round_trip = 10ms;
    pool.pass(lead);
    set_share(400);
    core.refill().open(16, true, 1s, [](const Result<>&) {});
    pool.pass(10ms);
    core.room().regranted();
    pool.pass(300ms);
    ASSERT_TRUE(held);
    ASSERT_EQ(asked, 0) << lead / 1ms;
  }
}

TEST(Debt, NoListenerIsAskedAgainForABlockThatItIsStillReading) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, 64));
  std::vector<Handle> held;
  for (int count = 0; count < 4; ++count)
    core.claim({1}, 1s, [&](Result<Handle> claim) { held.push_back(claim.value()); });
  pool.pass(10ms);
  uint64_t word = 0;
  BlockCount asked = 0;
  core.extents().on_release_request([&](const ReleaseRequest& request) {
    if (std::exchange(asked, asked + request.amount) > 0) return;
    pool.round_trip = 200ms;
    core.access(held.at(0), 0, Target(std::as_writable_bytes(std::span(&word, 1))), 1s,
                [](const Result<>&) {});
    core.release(held.at(0), 1s, [](const Result<bool>&) {});
  });
  Figures figures{.polled = device::kStart + pool.now().time_since_epoch(), .counted = 1};
  figures.shares[0] = 3;
  pool.rigs[0].manager.send_store(pool.rigs[0].layout.figures.at(0), encode_figures(figures, 1));
  for (int step = 0; step < 40; ++step) {
    core.room().regranted();
    pool.pass(10ms);
    core.extents().ask_for_dues(0);
  }
  EXPECT_EQ(asked, 1);
}

}  // namespace
}  // namespace tenure::worker
