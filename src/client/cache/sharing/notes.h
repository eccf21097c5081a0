// What members of the pool-wide cache write in their letters. docs/formats/cache-sharing.md describes it.
#pragma once

#include "client/cache/layout.h"
#include "core/protocol/letters.h"

namespace tenure::cache {

inline constexpr size_t kMostAsked = 256;          // keys in one letter
inline constexpr uint64_t kOfferBytes = 64 << 20;  // an offer ends with the value that reaches this

// For so long after its bequest a keeper says that an erased value may be left. So an erasure that takes less
// cannot have passed the heir before the value came, and the holder after it had gone.
inline constexpr Duration kBequestLingers = 2s;

enum class Errand : uint64_t {
  kFind = 1,
  kTouch,
  kGet,
  kErase,
  kInherit,     // see OfferTerms
  kReceipt,     // its answer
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

// What an heir may do for a value that finds no free room.
enum class Resort : uint8_t {
  kEvict,  // older values
  kNone,
  kDemand,   // its fair share of the pool, as a set does
  kAccount,  // no values follow. The receipt has an Account
};

// The tickets of a bequest's offers have this in common, unless a keeper of 0.5.0 sends them.
constexpr uint32_t bequest_of(uint64_t ticket) { return ticket >> 32; }

// In place of an Ask. Heirlooms follow, and then an epoch than which none has a later, or 0. A keeper of
// 0.5.0 sends no time or epoch, and lets its heirs evict.
class OfferTerms {
 public:
  OfferTerms() = default;
  OfferTerms(Duration elapsed, Resort resort)
      : bits_(static_cast<uint64_t>(elapsed.count()) << 2 | raw(resort)) {}

  Duration elapsed() const { return Duration(bits_ >> 2); }  // since the holder's machine started
  Resort resort() const { return static_cast<Resort>(bits_ & 3); }

 private:
  [[maybe_unused]] Errand errand_ = Errand::kInherit;
  uint64_t bits_ = 0;
};
static_assert(sizeof(OfferTerms) == sizeof(Ask));

struct Heirloom {
  KeyHash hash{};
  NamespaceId space{};
  uint64_t size = 0;
  Duration idle{};  // since its last use
};

// In place of an Ask. Declines follow, or an Account.
struct Receipt {
  Errand errand = Errand::kReceipt;
  uint64_t index = 0;  // the id of the heir's, or 0. What it took into another has gone with that
};
static_assert(sizeof(Receipt) == sizeof(Ask));

// How many of the values that an heir took are no longer there.
struct Account {
  uint32_t evicted = 0;
  uint32_t lost = 0;  // by a fence, or with a device
};

// An heirloom that was not taken.
struct Decline {
  enum Cause : uint16_t {
    kFailed,  // so it is worth another try
    kNoRoom,
    kPoolIsFull,  // so the holder's own blocks may be the room
    kNotYet,      // a device or a manager is away, and may bring room
  };

  uint16_t place = 0;  // in the offer
  Cause cause{};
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
  uint64_t offset = 0;  // with kThere, a bit for each device through which this part must come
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
