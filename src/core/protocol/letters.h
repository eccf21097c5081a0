// Letters between members of the pool-wide cache, on connections of Purpose::kLetters.
//
// A letter is a note and some ranges of its sender's own blocks, which the device reads as loads by the
// sender. A short letter arrives with its bytes. A long one brings a pass instead, under which its receiver
// has them read piece by piece, on the links for any other load. Letters may be lost, and are never repeated.
#pragma once

#include <compare>

#include "core/protocol/wire.h"

namespace tenure {

inline constexpr uint32_t kMostNoteBytes = 64 << 10;
inline constexpr uint32_t kMostEnclosures = 1024;
inline constexpr uint32_t kShortLetterBytes = 96 << 10;  // with its note
inline constexpr Duration kLettersLapseAfter = 10s;      // in which their receiver has taken nothing

// A host numbers its own boxes. A connection that listens at one takes it from any earlier connection, and
// every letter from or to that one has ended by the time of the reply.
enum class BoxNumber : uint16_t {};
inline constexpr BoxNumber kKeepersBox{0};

struct BoxAddress {
  Head head{};
  BoxNumber box{};
  auto operator<=>(const BoxAddress&) const = default;
};

// It stands in a Range for the block's word. No block's word has its two lowest bits set.
constexpr bool is_pass(Word word) { return (word.bits() & 3) == 3; }

// The note follows, and then the Ranges, each with its block's word.
struct Letter {
  uint64_t ticket = 0;  // for the receiver
  uint64_t number = 0;  // for the sender, who is told when a letter with ranges has ended
  BoxAddress to;
  uint32_t note_bytes = 0;
};

// How the payload of a kRung begins on such a connection. A letter's note follows, and then what it encloses.
struct Delivery {
  enum class Part : uint8_t {
    kNote,      // alone
    kBytes,     // of its ranges
    kCutShort,  // nothing, since they can no longer be read
    kEnded,     // no letter: the numbers of those that this connection sent, of which no more will be read
    kPass,      // its Ranges, each with the pass. The receiver recalls that once it has done
  };

  uint64_t ticket = 0;
  uint64_t enclosed = 0;  // the bytes that follow the note
  BoxAddress from;
  Part part{};
  std::array<uint8_t, 3> zero{};
};

static_assert(sizeof(Letter) == 24 && sizeof(Delivery) == 24);

}  // namespace tenure
