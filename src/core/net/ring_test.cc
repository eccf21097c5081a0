#include "core/net/ring.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace tenure::net {
namespace {

TEST(Ring, TheDeviceIsFirstToTouchNoPage) {
  for (const size_t capacity : {32 << 10, 512 << 10}) {
    const Fd memory = Ring::make_memory(capacity);
    const auto allocated = [&memory] {
      struct stat status {};
      fstat(memory.get(), &status);
      return status.st_blocks;
    };
    Ring device(memory, Ring::Side::kDevice);
    EXPECT_EQ(allocated(), 0);
    const Ring client(memory, Ring::Side::kClient);
    std::ignore = device.has_data();  // but for the header's
    const auto before = allocated();
    EXPECT_EQ(device.write(Bytes(capacity), {}), capacity);
    EXPECT_EQ(allocated(), before);
  }
}

}  // namespace
}  // namespace tenure::net
