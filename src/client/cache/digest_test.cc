#include "client/cache/digest.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>
#include <set>
#include <vector>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

uint64_t digest(const std::vector<std::span<std::byte>>& parts, uint64_t size) {
  return digest_of(std::span(parts), size);
}

std::vector<std::byte> long_value(std::mt19937_64& random) {
  std::vector<std::byte> bytes(kMostDigestedWhole + 1 + random() % 100'000);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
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

TEST(Digest, IsTheSameWhicheverPiecesAreAddedInWhateverOrder) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::byte> bytes = long_value(random);
    const auto cut_up = [&] {
      std::vector<std::span<std::byte>> cuts;
      for (std::span rest(bytes); !rest.empty(); rest = rest.subspan(cuts.back().size()))
        cuts.push_back(rest.first(std::min(rest.size(), random() % 40'000 >> random() % 16)));
      return cuts;
    };
    const auto parts = cut_up();
    auto pieces = cut_up();
    std::ranges::shuffle(pieces, random);
    Digest<std::byte> running(parts, bytes.size());
    for (const std::span<std::byte> piece : pieces) {
      if (random() % 4 != 0) running.add(piece.data() - bytes.data(), piece.size());
    }
    ASSERT_EQ(running.value(), digest({bytes}, bytes.size())) << seed;
  }
}

TEST(Digest, GoesByWhatAPieceBroughtLast) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::byte> bytes = long_value(random);
  const std::vector<std::span<std::byte>> parts{bytes};
  const uint64_t noted = digest(parts, bytes.size());
  Digest<std::byte> running(parts, bytes.size());
  running.add(0, 50'000);
  bytes[7] = ~bytes[7];
  EXPECT_EQ(running.value(), noted);  // it has not read them again
  running.add(0, 50'000);
  EXPECT_FALSE(running.matches(noted));
}

TEST(Digest, ShowsALongValuesChangedBytesAndSwappedChunks) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::byte> bytes = long_value(random);
  std::set<uint64_t> seen{digest({bytes}, bytes.size())};
  for (size_t back = 1; back <= bytes.size(); back += 1021) {
    bytes[bytes.size() - back] ^= std::byte{1};
    EXPECT_TRUE(seen.insert(digest({bytes}, bytes.size())).second) << back;
  }
  std::swap_ranges(bytes.data(), &bytes[32 << 10], &bytes[32 << 10]);
  EXPECT_FALSE(seen.contains(digest({bytes}, bytes.size())));
}

TEST(Digest, AcceptsThatOfVersion040) {
  std::vector<std::byte> bytes(200'000, std::byte{5});
  const std::vector<std::span<std::byte>> parts{bytes};
  for (const size_t size : {0, 100, 65'536, 65'537, 200'000}) {
    EXPECT_TRUE(Digest<std::byte>(parts, size).matches(XXH3_64bits(bytes.data(), size)));
    EXPECT_FALSE(Digest<std::byte>(parts, size).matches(XXH3_64bits(bytes.data(), 1)));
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
