#include "core/net/packing.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "core/protocol/summaries.h"

namespace tenure::net {
namespace {

std::vector<Cas> claims(size_t count, uint64_t spacing = 1) {
  const Word held = Word().passed_to(Owner::holder(Head{700}, Incarnation{3}, Slot{5}));
  std::vector<Cas> cases;
  while (cases.size() < count)
    cases.push_back({Address{1ULL << 43} + cases.size() * spacing * sizeof(Word), 0, held.bits()});
  return cases;
}

Bytes packed_claims(size_t count, uint64_t spacing = 1) {
  const std::vector<Cas> cases = claims(count, spacing);
  return pack_cases(bytes_of_all(cases)).value_or(copy_of(bytes_of_all(cases)));
}

// Each word is an earlier one, or zero, with some of its bytes changed.
Bytes patterned(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> words(random() % 600);
  const size_t stride = std::array{1000, 2, 3, 16}[random() % 4];
  const uint64_t odds = 1 + random() % 8;
  for (size_t index = 0; index < words.size(); ++index) {
    if (index >= stride) words[index] = words[index - stride];
    if (random() % odds == 0) words[index] ^= std::rotl(random() >> index % 64, static_cast<int>(seed % 64));
  }
  return copy_of(bytes_of_all(words));
}

RC_GTEST_PROP(Packing, WhatIsPackedIsShorterAndComesBackWhole, (uint64_t seed)) {
  const Bytes plain = patterned(seed);
  const std::optional<Bytes> packed = *rc::gen::arbitrary<bool>() ? pack_cases(plain) : pack_reply(plain);
  if (!packed) RC_DISCARD("it goes as it is");
  RC_ASSERT(packed->size() < plain.size());
  RC_ASSERT(unpacked_size(*packed) == plain.size());
  RC_ASSERT((unpack(*packed, plain.size()) == plain));
  RC_ASSERT(!unpack(*packed, plain.size() - 1));
}

RC_GTEST_PROP(Packing, APayloadThatIsCutOrLengthenedIsRefused, (uint64_t seed)) {
  Bytes packed = pack_reply(patterned(seed)).value_or(Bytes());
  packed.resize(*rc::gen::distinctFrom(rc::gen::inRange<size_t>(0, packed.size() + 20), packed.size()));
  RC_ASSERT(!unpack(packed, kMostPackedReply));
}

TEST(Packing, MatchesTheDocumentedExample) {
  const std::vector<Cas> cases{
      {Address{0x1000}, 0, 0x105}, {Address{0x1008}, 0, 0x105}, {Address{0x1018}, 0, 0x105}};
  constexpr auto kPacked = std::to_array<uint8_t>({9, 0, 0, 1, 0x45, 3, 8, 0x10, 3, 5, 1, 1, 8, 0});
  EXPECT_EQ(pack_cases(bytes_of_all(cases)), copy_of(bytes_of(kPacked)));
  EXPECT_EQ(unpack(bytes_of(kPacked), kMostPackedRequest), copy_of(bytes_of_all(cases)));
}

TEST(Packing, AnUnknownGuessOrAFlagPastTheEndIsRefused) {
  Bytes packed = packed_claims(3);
  packed.back() = std::byte{2};
  EXPECT_FALSE(unpack(packed, kMostPackedRequest));
  packed = packed_claims(3);
  packed[3] = std::byte{4};
  EXPECT_FALSE(unpack(packed, kMostPackedRequest));
}

TEST(Packing, ARunOfCasesTakesUnderHalfAByteEachAndScatteredOnesUnderFour) {
  EXPECT_LT(packed_claims(kMaxBatch).size(), kMaxBatch / 2);
  EXPECT_LT(packed_claims(kMaxBatch, 1001).size(), 4 * kMaxBatch);
}

TEST(Packing, ListsAndRecordsShrinkToAQuarter) {
  std::vector<FreeBlock> list;
  std::vector<HeadRecord> heads(1000);
  for (HeadRecord& head : heads) {
    list.push_back({Block{1 << 20} + 3 * list.size(), 77777, {}});
    head.tenancy = {Incarnation{9}, Standing::kLive};
    head.fenced_at = DeviceTime(1'800'000'000s) + 1ms * list.size();
  }
  for (const ByteView plain : {bytes_of_all(list), bytes_of_all(heads)})
    EXPECT_LT(pack_reply(plain).value_or(copy_of(plain)).size(), plain.size() / 4);
}

TEST(Packing, WhatIsShortOrLongOrUnevenOrRandomGoesAsItIs) {
  EXPECT_FALSE(pack_cases(bytes_of_all(claims(2))));
  EXPECT_TRUE(pack_cases(bytes_of_all(claims(kMaxBatch + 1))));
  EXPECT_FALSE(pack_cases(bytes_of_all(claims(kMaxBatch + 2))));
  EXPECT_FALSE(pack_reply(Bytes(kMostPackedReply + 8)));
  EXPECT_FALSE(pack_reply(Bytes(1001)));
  std::vector<uint64_t> noise(1000);
  std::ranges::generate(noise, std::mt19937_64(1));
  EXPECT_FALSE(pack_reply(bytes_of_all(noise)));
}

}  // namespace
}  // namespace tenure::net
