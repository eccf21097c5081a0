// What members of the pool-wide cache write in their letters. docs/formats/cache-sharing.md describes it.
#pragma once

#include "client/cache/layout.h"
#include "core/protocol/letters.h"

namespace tenure::cache {

inline constexpr size_t kMostAsked = 256;  // keys in one letter

enum class Errand : uint64_t {
  kFind = 1,
  kTouch,
  kGet,
  kErase,
  kInherit,     // Heirlooms follow
  kReceipt,     // its answer. Declines follow
  kCheckHints,  // they named the receiver, which lacked these keys. It gets no answer
};

// To a keeper. AskedKeys follow, as a rule.
struct Ask {
  Errand errand{};
  uint64_t devices = 0;  // a bit for each at which the asker listens
};

struct AskedKey {
  KeyHash hash{};
  // The sizes at which kGet wants the bytes.
  uint64_t least = 0;
  uint64_t most = 0;

  bool takes(uint64_t size) const { return size >= least && size <= most; }
};

struct Heirloom {
  KeyHash hash{};
  NamespaceId space{};
  uint64_t size = 0;
  Duration idle{};  // since its last use
};

// An heirloom that was not taken.
struct Decline {
  uint16_t place = 0;     // in the offer
  uint16_t for_room = 0;  // or else something failed, and it is worth another try
};

enum class Finding : uint32_t {
  kAbsent,
  kOutOfReach,  // for now, so the hint is right
  kThere,
  kEnclosed,
};

// An answer is one or more letters with the ask's ticket, whose notes are lists of these. A letter's bytes
// are those of its kEnclosed parts, end to end.
struct AnswerPart {
  uint32_t key = 0;  // its place in the ask
  Finding finding{};
  uint64_t size = 0;  // this and the digest are of the whole value
  uint64_t digest = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
};

static_assert(sizeof(Ask) == 16 && sizeof(AskedKey) == 32 && sizeof(AnswerPart) == 40);
static_assert((kMostEnclosures + kMostAsked) * sizeof(AnswerPart) <= kMostNoteBytes && kMaxDevices <= 64);

inline Bytes write_letter(Letter letter, ByteView note, std::span<const Range> ranges = {}) {
  letter.note_bytes = note.size();
  Bytes bytes = copy_of(bytes_of(letter));
  append(bytes, note);
  append(bytes, bytes_of_all(ranges));
  return bytes;
}

}  // namespace tenure::cache
