// When the figures tell caches that room which they release would go to a claim for good.
#include <gtest/gtest.h>

#include "core/protocol/stored_figures.h"
#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

class FullPool : public testing::Test {
 protected:
  FullPool() {
    holder.listen();
    holder.answers = false;
    EXPECT_TRUE(holder.claim({512}) && job.claim({512}));
  }
  bool is_contested_by(BlockCount claim) {
    EXPECT_FALSE(job.claim({.blocks = claim, .wait = true}, 1s));
    return is_contested();
  }
  bool is_contested() {
    const Range range = figures_range(pool.rigs[0].layout, Head{0}, pool.rigs.size());
    return decode_figures(pool.rigs[0].manager.load(range.address, range.length).payload()).is_contested();
  }

  ManagedPool pool{1, 1024};
  TestHost holder{pool, 0};
  TestHost job{pool, 1};
};

TEST_F(FullPool, IsContestedWhileAJobWaitsThoughItHasItsShare) {
  EXPECT_TRUE(is_contested_by(4));
  pool.pass(3s);
  EXPECT_FALSE(is_contested());
}

TEST_F(FullPool, IsContestedByAJobThatWaitsJustAfterARelease) {
  job.release_if([first = true](PoolBlock /*block*/) mutable { return std::exchange(first, false); });
  EXPECT_FALSE(job.claim({.blocks = 4, .wait = true}, 600ms));
  EXPECT_TRUE(is_contested());
}

TEST_F(FullPool, IsNotContestedByAClaimThatSoMuchRoomCannotServe) { EXPECT_FALSE(is_contested_by(500)); }

TEST_F(FullPool, IsNotContestedByAWorkerThatGivesBack) {
  job.listen();
  EXPECT_FALSE(is_contested_by(4));
}

}  // namespace
}  // namespace tenure::manager
