#include "client/cache/digest.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

uint64_t digest(const std::vector<std::span<std::byte>>& parts, uint64_t size) {
  return digest_of(std::span(parts), size);
}

TEST(Digest, DependsNeitherOnThePartsNorOnWhatLiesBeyondTheSize) {
  std::vector<std::byte> buffer(300);
  for (size_t at = 0; at < buffer.size(); ++at) buffer[at] = static_cast<std::byte>(at * 7);
  const std::span bytes(buffer);
  for (const size_t size : {0, 1, 64, 200, 256}) {
    for (size_t cut = 0; cut < 290; ++cut) {
      ASSERT_EQ(digest({bytes.first(cut), {}, bytes.subspan(cut, 10), bytes.subspan(cut + 10)}, size),
                digest({bytes.first(size)}, size));
    }
  }
}

TEST(Digest, ChangesWithEachBit) {
  std::vector<std::byte> bytes(200);
  std::set<uint64_t> seen{digest({bytes}, bytes.size())};
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] = std::byte{1} << bit % 8;
    EXPECT_TRUE(seen.insert(digest({bytes}, bytes.size())).second) << bit;
    bytes[bit / 8] = {};
  }
}

TEST(Digest, IsNotedOnlyByTheWriterThatHasTheReservation) {
  TestCache cache;
  ASSERT_TRUE(cache.set("a", 2 * kBlockBytes + 1));
  const Location late = cache.find("a").value();  // NOLINT(bugprone-unchecked-optional-access)
  cache.index->erase(cache.name("a"));
  cache.store->collect_erased();
  ASSERT_TRUE(cache.set("b", 2 * kBlockBytes + 1));
  const Location own = cache.find("b").value();  // NOLINT(bugprone-unchecked-optional-access)
  cache.index->note_digest(late, 1);
  EXPECT_EQ(cache.index->noted_digest(own), std::nullopt);
  cache.index->note_digest(own, 2);
  EXPECT_EQ(cache.index->noted_digest(own), 2U);
  EXPECT_EQ(cache.present("b"), "b");
}

}  // namespace
}  // namespace tenure::cache
