#include "core/net/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "core/net/spinner.h"

namespace tenure::net {
namespace {

class NapTest : public testing::Test {
 protected:
  bool nap(Duration time) {
    const Instant now = steady_now();
    return poller_.nap_until(now + time, now);
  }

  Poller poller_;
  const Fd fd_ = make_eventfd();
  unsigned events_ = 0;
  const Poller::Entry entry_{poller_, fd_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { ++events_; }};
};

TEST_F(NapTest, DoesNotBeginIfSomethingIsReady) {
  eventfd_write(fd_.get(), 1);
  EXPECT_TRUE(nap(1h));
  poller_.dispatch();
  EXPECT_EQ(events_, 1);
}

TEST_F(NapTest, EndsWithAWake) {
  const std::jthread waker([this] {
    std::this_thread::sleep_for(5ms);
    poller_.wake();
  });
  EXPECT_TRUE(nap(1h));
}

// A writer that comes before the nap has begun ends it, so only some of the naps need last.
TEST_F(NapTest, OutlastsAnArrivalAndThenSeesIt) {
  bool lasted = false;
  for (unsigned tries = 1; tries <= 20 && !lasted; ++tries) {
    Instant written;
    std::jthread writer([&] {
      std::this_thread::sleep_for(5ms);
      eventfd_write(fd_.get(), 1);
      written = steady_now();
    });
    const Instant end = steady_now() + 50ms;
    nap(50ms);
    const Instant woke = steady_now();
    writer.join();
    poller_.dispatch();
    lasted = written < end && woke >= end && std::exchange(events_, 0) > 0;
  }
  EXPECT_TRUE(lasted);
}

}  // namespace
}  // namespace tenure::net
