#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

TEST(Ceiling, ThatAnotherClaimUsesUpStopsNoInsertHalfWayThroughTheDevices) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 2, 100));
  device::Rig& usual = pool.rigs[core.room().choice().usual()];
  const device::Client rival = usual.worker(1);
  for (uint32_t block = 0; block < 100; ++block) usual.claim(rival, block);
  pool.pass(10ms);
  core.growth().set_ceiling(2);

  std::string answer;
  const ClaimRequest insert{1};
  const auto note = [&](Result<Outcomes> all) {
    answer = all.value()[0].ok() ? "granted" : all.value()[0].error().what();
  };
  core.claim_many({&insert, 1}, 1s, note, Customer::kEvictor);
  core.claim({8}, 1s, [](const Result<Handle>&) {});
  pool.pass(10ms);
  EXPECT_EQ(answer, "granted");
}

}  // namespace
}  // namespace tenure::worker
