#include "core/net/resolver.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <thread>

namespace tenure::net {
namespace {

// Returns the earlier size.
size_t set_stack_size(size_t size) {
  pthread_attr_t defaults;
  size_t earlier = 0;
  pthread_getattr_default_np(&defaults);
  pthread_attr_getstacksize(&defaults, &earlier);
  pthread_attr_setstacksize(&defaults, size);
  pthread_setattr_default_np(&defaults);
  pthread_attr_destroy(&defaults);
  return earlier;
}

TEST(Resolver, GoesOnWithTheLastAnswerWhenNoThreadCanStart) {
  Resolver resolver;
  resolver.addresses_of("localhost:1");
  ASSERT_TRUE(poll_until(30s, 1ms, [&] { return !resolver.known("localhost:1").empty(); }));
  std::this_thread::sleep_for(1s);  // the answer goes stale

  const absl::Cleanup restore = [earlier = set_stack_size(size_t{1} << 60)] { set_stack_size(earlier); };
  EXPECT_THROW(resolver.addresses_of("localhost:2"), std::system_error);
  EXPECT_FALSE(resolver.addresses_of("localhost:1").empty());
}

}  // namespace
}  // namespace tenure::net
