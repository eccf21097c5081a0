#include "client/worker/back/search.h"

#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

Task<std::optional<Failure>> find_run(Search& search, Need need) {
  const auto wanted = [] { return true; };
  Entries found;
  Search::Gather finding = search.find(need, found, wanted);
  co_return co_await finding;
}

// Each is turned away before it comes to the candidates, and yet their looks find some.
TEST(Search, AWorkersFirstRunsMayAllHaveLostARaceForTheLastBlocks) {
  constexpr BlockCount kBlocks = 32 * kSegmentBlocks;
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 1, kBlocks));
  core.claim({kBlocks - 24, true}, 10s, [](const Result<Handle>& claim) { EXPECT_TRUE(claim.ok()); });
  pool.pass(1s);
  Search& search = core.router().tenancy(0)->search;
  ASSERT_TRUE(search.is_at_last_blocks());
  pool.round_trip = 20ms;
  std::vector<Task<std::optional<Failure>>> claims;
  for (; claims.size() < 8; pool.pass(12ms)) {
    claims.push_back(
        find_run(search, {.blocks = 2, .contiguous = true, .since = pool.now(), .outraced = true}));
  }
  for (auto& claim : claims) EXPECT_EQ(pool.run(std::move(claim)), Failure::kFull);
}

}  // namespace
}  // namespace tenure::worker
