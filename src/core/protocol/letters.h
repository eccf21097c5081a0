// Letters between members of the pool-wide cache, on connections of Purpose::kLetters.
//
// A letter is a note and some ranges of its sender's own blocks. The device reads those piece by piece, as
// loads by the sender, and passes the bytes to the receiver. Letters may be lost, and are never repeated.
#pragma once

#include <compare>

#include "core/protocol/wire.h"

namespace tenure {

inline constexpr uint32_t kMostNoteBytes = 64 << 10;
inline constexpr uint32_t kMostEnclosures = 1024;
inline constexpr uint32_t kLetterPieceBytes = 96 << 10;
inline constexpr Duration kLettersLapseAfter = 10s;  // in which their receiver has taken nothing

// A host numbers its own boxes. A connection that listens at one takes it from any earlier connection, and
// every letter from or to that one has ended by the time of the reply.
enum class BoxNumber : uint16_t {};
inline constexpr BoxNumber kKeepersBox{0};

struct BoxAddress {
  Head head{};
  BoxNumber box{};
  auto operator<=>(const BoxAddress&) const = default;
};

// The note follows, and then the Ranges, each with its block's word.
struct Letter {
  uint64_t ticket = 0;  // for the receiver
  uint64_t number = 0;  // for the sender, who is told when a letter with ranges has ended
  BoxAddress to;
  uint32_t note_bytes = 0;
};

// How the payload of a kRung begins on such a connection. The parts of two letters never alternate.
struct Delivery {
  enum class Part : uint8_t {
    kNote,
    kBytes,
    kCutShort,
    kEnded,  // the numbers of letters that this connection sent, of which no more will be read
  };

  uint64_t ticket = 0;
  uint64_t bytes_to_come = 0;  // of this letter, after this part
  BoxAddress from;
  Part part{};
  std::array<uint8_t, 3> zero{};
};

static_assert(sizeof(Letter) == 24 && sizeof(Delivery) == 24);

}  // namespace tenure
