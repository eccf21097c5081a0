#include "core/net/poll_time.h"

#include <gtest/gtest.h>

namespace tenure::net {
namespace {

TEST(PollTime, IsLongOnlyWhileThatWouldHaveSavedASleep) {
  PollTime time(60us);
  EXPECT_EQ(time.get(), 60us);
  time.note_wait(200us);
  time.note_wait(10us);
  EXPECT_GT(time.get(), 200us);
  time.note_wait(2ms);
  time.note_wait(10us);
  EXPECT_EQ(time.get(), 60us);
}

}  // namespace
}  // namespace tenure::net
