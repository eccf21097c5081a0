#include <gtest/gtest.h>

#include "client/worker/testing.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

// The figures still show a quota that has been lifted.
TEST(QuotaWait, AQuotaThatNoDeviceConfirmsIsNoGroundForARefusal) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, 1000));
  Figures figures{.polled = device::kStart, .quota = 10, .counted = 1, .cause = Figures::Cause::kQuota};
  figures.shares[0] = 10;
  pool.rigs[0].manager.send_store(pool.rigs[0].layout.figures.at(0),
                                  encode_figures(figures, pool.rigs.size()));
  pool.pass(50ms);

  std::string answer;
  core.claim({20}, 10s,
             [&](Result<Handle> claim) { answer = claim.ok() ? "granted" : claim.error().what(); });
  pool.pass(control::TestPool::kRoundTrip / 2);
  pool.down[0] = true;
  pool.reset_links();
  pool.pass(200ms);
  EXPECT_EQ(answer, "");
  pool.down[0] = false;
  pool.pass(3s);
  EXPECT_EQ(answer, "granted");
}

}  // namespace
}  // namespace tenure::worker
