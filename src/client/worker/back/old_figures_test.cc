#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

// At each moment between two of the worker's looks, its share rises or its home becomes slow.
class OldFigures : public testing::TestWithParam<bool> {};

TEST_P(OldFigures, AreLoadedAgainBeforeTheyRefuseASettledWorkersClaim) {
  const bool is_slow = GetParam();
  for (Duration phase{}; phase < 250ms; phase += 10ms) {
    control::TestPool pool;
    WorkerCore core(pool);
    core.update(grant_on_new_devices(pool, 2, 1000));
    const auto publish = [&](uint32_t share) {
      Figures figures{.polled = device::kStart + pool.now().time_since_epoch(), .counted = 3};
      figures.flags = Figures::kHoldsBack;
      figures.shares[0] = share;
      pool.rigs[0].manager.send_store(pool.rigs[0].layout.figures.at(0), encode_figures(figures, 2));
    };
    for (const Instant end = pool.now() + 2s + phase; pool.now() < end; pool.pass(10ms)) publish(10);
    ASSERT_EQ(core.room().share().limit(), 10);
    pool.lag[0] = is_slow ? 40ms : 0ms;
    publish(is_slow ? 10 : 100);
    pool.pass(30ms);

    std::string answer;
    core.claim({50}, 10s, [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : "refused"; });
    pool.pass(30ms);
    EXPECT_EQ(answer, is_slow ? "refused" : "granted") << phase / 1ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Devices, OldFigures, testing::Bool());

}  // namespace
}  // namespace tenure::worker
