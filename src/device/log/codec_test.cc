#include "device/log/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "device/log/testing.h"

namespace tenure::log {
namespace {

Bytes encode(std::span<const Record> records) {
  Bytes bytes(records.size() * kMaxRecordBytes);
  bytes.resize(Codec().encode(records, bytes));
  EXPECT_TRUE(records.empty());
  return bytes;
}

std::optional<std::vector<Record>> decode(Bytes bytes, size_t count) {
  const size_t size = bytes.size();
  bytes.resize(size + kMaxRecordBytes);
  std::vector<Record> records(count);
  if (!Codec().decode(ByteView(bytes).first(size), records)) return std::nullopt;
  return records;
}

// Each record is the last one with a few bytes changed, which mixes every short form with every long one.
RC_GTEST_PROP(Codec, AnyRecordsComeBack,
              (const std::vector<std::vector<std::pair<uint8_t, uint8_t>>>& edits)) {
  auto bytes = std::bit_cast<std::array<uint8_t, sizeof(Record)>>(testing::Traffic().take(100).back());
  std::vector<Record> records;
  for (const auto& edit : edits) {
    const size_t count = edit.size() % 3 == 0 ? edit.size() : std::min<size_t>(edit.size(), 1);
    for (const auto& [place, value] : std::span(edit).first(count)) bytes[place % bytes.size()] = value;
    records.push_back(std::bit_cast<Record>(bytes));
  }
  RC_ASSERT(decode(encode(records), records.size()) == records);
}

TEST(Codec, ClaimsAndReleasesTakeAboutEightBytes) {
  const auto records = testing::Traffic(testing::kDevice, 64).take(100'000);
  const Bytes bytes = encode(records);
  EXPECT_LT(bytes.size(), 8.5 * records.size());
  EXPECT_EQ(decode(bytes, records.size()), records);
}

TEST(Codec, RefusesTooFewBytesAndTooMany) {
  const Bytes bytes = encode(testing::Traffic().take(50));
  EXPECT_FALSE(decode(bytes, 49));
  EXPECT_FALSE(decode(bytes, 51));
  EXPECT_FALSE(decode({bytes.begin(), bytes.end() - 1}, 50));
}

TEST(Codec, AResetForgetsEverything) {
  const auto records = testing::Traffic().take(1000);
  Bytes bytes(records.size() * kMaxRecordBytes);
  Codec codec;
  for (int round = 0; round < 2; ++round) {
    codec.reset({});
    std::span<const Record> rest = records;
    const size_t used = codec.encode(rest, bytes);
    EXPECT_TRUE(std::ranges::equal(ByteView(bytes).first(used), encode(records)));
  }
}

}  // namespace
}  // namespace tenure::log
