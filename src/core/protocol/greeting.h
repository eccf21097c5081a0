// What a client and a device tell each other of their past, so that each can find out that the other is a
// copy.
//
// Neither a machine that was copied with its memory nor one that was put back to an older state can tell by
// itself. model/twins.pml and model/rollback.pml check the rules.
#pragma once

#include "core/protocol/identity.h"

namespace tenure {

// How far a device has got. It is signed, so no host can make one up. All zeros is none.
struct Milestone {
  DeviceId device{};
  DeviceTime at{};
  std::array<unsigned char, 16> signature{};
};

// A channel's latest link. All zeros before its first.
struct LastLink {
  DeviceTime token{};
  uint64_t requests = 0;  // sent on it
  bool operator==(const LastLink&) const = default;
};

// A count of answers, which wraps.
inline constexpr unsigned kAnswerBits = 31;
constexpr bool is_behind(uint32_t answers, uint32_t others) {
  return ((answers - others) >> (kAnswerBits - 1) & 1) != 0;
}

// The links that may join a worker's link for bulk, which is then their trunk. Their requests overtake each
// other, so each has counts of its own.
inline constexpr size_t kMaxStripes = 4;
struct StripeCounts {
  uint32_t requests = 0;  // sent since the trunk's latest link opened. It wraps as the other does
  uint32_t answers = 0;   // over all links
};

struct Greeting {
  BlockSpan range;  // as the client has it
  Milestone milestone;
  LastLink last;
  // No other channel speaks for this tenancy and purpose, so a link that `last` does not account for was a
  // twin's.
  uint64_t exclusive : 1 = 0;
  // The `counted` answers that a worker has had on each of its channels, over all their links. A device that
  // has given fewer has lost its past.
  uint64_t counts_answers : 1 = 0;
  uint64_t claims_answers : kAnswerBits = 0;
  uint64_t bulk_answers : kAnswerBits = 0;
  uint64_t stripe = 0;  // not 0: this link joins the one that `last` names
  std::array<StripeCounts, kMaxStripes> stripes{};

  uint32_t answers(Purpose purpose) const {
    return purpose == Purpose::kBulk ? bulk_answers : claims_answers;
  }
};

struct Welcome {
  DeviceTime token{};
  Milestone milestone;
};

static_assert(sizeof(Greeting) == 112 && sizeof(Welcome) == 40);

}  // namespace tenure
