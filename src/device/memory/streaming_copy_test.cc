#include "device/memory/streaming_copy.h"

#include <gtest/gtest.h>

namespace tenure::device {
namespace {

TEST(StreamingCopy, ChangesItsTargetAndNothingElseAtEveryAlignment) {
  Bytes source(20'000);
  for (size_t at = 0; at < source.size(); ++at) source[at] = static_cast<std::byte>(1 + at % 251);
  for (size_t shift = 0; shift <= kLineBytes; ++shift) {
    for (const size_t size : {size_t{1}, size_t{16} << 10, 17'000 + 2 * shift}) {
      const ByteView bytes = ByteView(source).last(size);
      Bytes copied(source.size());
      Bytes expected(source.size());
      streaming_copy(&copied[shift], bytes);
      std::memcpy(&expected[shift], bytes.data(), size);
      ASSERT_TRUE(copied == expected) << shift << ' ' << size;
    }
  }
}

}  // namespace
}  // namespace tenure::device
