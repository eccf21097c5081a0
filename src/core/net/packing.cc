#include "core/net/packing.h"

#include "core/protocol/summaries.h"

namespace tenure::net {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kGroup = 8;         // words that share a byte of flags
constexpr size_t kLeastPacked = 64;  // a packet's headers are longer than this
constexpr size_t kSampleWords = 128;

enum class Guess : uint8_t {
  kZero,
  kNextCas,     // the same change as the last, to the next word
  kLastEntry,   // of a list of misses, of free blocks or of stale ones
  kLastRecord,  // of a head
};
constexpr size_t kEntryWords = 2;
constexpr size_t kRecordWords = 16;
static_assert(sizeof(Cas) == 3 * kWord && sizeof(Miss) == kEntryWords * kWord &&
              sizeof(FreeBlock) == kEntryWords * kWord && sizeof(HeadRecord) == kRecordWords * kWord);

struct Prefix {
  uint32_t words : 24;
  uint32_t guess : 8;
};

uint64_t guessed(Guess guess, ByteView plain, size_t index) {
  const auto back = [&](size_t words) { return index < words ? 0 : read_as<uint64_t>(plain, index - words); };
  switch (guess) {
    case Guess::kNextCas:
      return back(3) + (index % 3 == 0 ? kWord : index % 3 == 1 ? 0 : back(1) - back(4));
    case Guess::kLastEntry:
      return back(kEntryWords);
    case Guess::kLastRecord:
      return back(kRecordWords);
    case Guess::kZero:
      break;
  }
  return 0;
}

uint64_t error_of(Guess guess, ByteView plain, size_t index) {
  return read_as<uint64_t>(plain, index) ^ guessed(guess, plain, index);
}

// A bit for each byte that is not zero.
unsigned bytes_set(uint64_t word) {
  constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  const uint64_t top_bits = (((word & kLowBits) + kLowBits) | word) & ~kLowBits;
  return top_bits * 0x0002040810204081 >> 56;
}

bool is_packable(ByteView plain, size_t most) {
  return plain.size() >= kLeastPacked && plain.size() <= most && plain.size() % kWord == 0;
}

std::optional<Bytes> pack(Guess guess, ByteView plain) {
  constexpr size_t kLongestGroup = 1 + kGroup * (1 + kWord);
  const size_t words = plain.size() / kWord;
  Bytes packed;
  packed.reserve(plain.size() + kLongestGroup);
  append(packed, bytes_of(Prefix{static_cast<uint32_t>(words), raw(guess)}));
  for (size_t first = 0; first < words; first += kGroup) {
    std::array<uint8_t, kLongestGroup> group{};
    size_t size = 1;
    for (size_t index = first; index < std::min(first + kGroup, words); ++index) {
      const uint64_t error = error_of(guess, plain, index);
      if (error == 0) continue;
      group[0] |= 1U << (index - first);
      group[size++] = bytes_set(error);
      for (unsigned wrong = bytes_set(error); wrong != 0; wrong &= wrong - 1)
        group[size++] = error >> 8 * std::countr_zero(wrong);
    }
    append(packed, bytes_of(group).first(size));
    if (packed.size() >= plain.size()) return std::nullopt;
  }
  return packed;
}

}  // namespace

std::optional<Bytes> pack_cases(ByteView plain) {
  return is_packable(plain, kMostPackedRequest) ? pack(Guess::kNextCas, plain) : std::nullopt;
}

std::optional<Bytes> pack_reply(ByteView plain) {
  if (!is_packable(plain, kMostPackedReply)) return std::nullopt;
  const size_t words = plain.size() / kWord;
  const auto cost = [&](Guess guess) {
    int bytes = 0;
    // An odd step meets every field of a record.
    for (size_t index = 0; index < words; index += words / kSampleWords | 1)
      bytes += std::popcount(bytes_set(error_of(guess, plain, index)));
    return std::pair(bytes, guess);
  };
  return pack(std::min({cost(Guess::kZero), cost(Guess::kLastEntry), cost(Guess::kLastRecord)}).second,
              plain);
}

size_t unpacked_size(ByteView packed) {
  return packed.size() < sizeof(Prefix) ? 0 : read_as<Prefix>(packed).words * kWord;
}

std::optional<Bytes> unpack(ByteView packed, size_t most) {
  const size_t words = unpacked_size(packed) / kWord;
  if (words == 0 || words > most / kWord || words > packed.size() * kGroup) return std::nullopt;
  const auto guess = static_cast<Guess>(read_as<Prefix>(packed).guess);
  if (guess > Guess::kLastRecord) return std::nullopt;

  size_t taken = sizeof(Prefix);
  const auto take = [&] {
    return ++taken <= packed.size() ? std::to_integer<uint64_t>(packed[taken - 1]) : 0;
  };
  Bytes plain(words * kWord);
  const std::span room(plain);
  uint64_t flags = 0;
  for (size_t index = 0; index < words; ++index, flags >>= 1) {
    if (index % kGroup == 0) flags = take();
    uint64_t word = guessed(guess, room, index);
    for (uint64_t wrong = (flags & 1) != 0 ? take() : 0; wrong != 0; wrong &= wrong - 1)
      word ^= take() << 8 * std::countr_zero(wrong);
    std::memcpy(&room[index * kWord], &word, kWord);
  }
  if (taken != packed.size() || flags != 0) return std::nullopt;
  return plain;
}

}  // namespace tenure::net
