#include "core/net/leash.h"

#include <gtest/gtest-spi.h>

#include <future>

namespace tenure::net {
namespace {

// As when a CPU set shrinks and the device is paused, both during one copy.
TEST(Leash, ExpectedToFailARevocationEndsThoughItsCopierIsPausedOutOfReach) {
  Board board{};
  board.seats[0].core = CPU_SETSIZE;
  std::future<void> revoking = std::async(std::launch::async, [&board] { stop_revoked_copies(board, {}); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(revoking.wait_for(200ms) == std::future_status::ready), "");
  board.seats[0].core = 0;
}

}  // namespace
}  // namespace tenure::net
