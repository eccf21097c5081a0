// What an offerer stores in the body of an offer's record.
#pragma once

#include <algorithm>
#include <stdexcept>
#include <string>

#include "core/protocol/records.h"

namespace tenure::offers {

// Text of up to N bytes in a record.
template <size_t N>
struct Text {
  uint8_t length = 0;
  std::array<char, N> bytes{};

  std::string_view view() const { return {bytes.data(), std::min<size_t>(length, N)}; }
  // Throws std::invalid_argument, which calls it `what`.
  static Text of(std::string_view text, std::string_view what) {
    if (text.empty() || text.size() > N) {
      throw std::invalid_argument(std::string(what) + " has 1 to " + std::to_string(N) + " bytes, not " +
                                  std::to_string(text.size()));
    }
    Text made{static_cast<uint8_t>(text.size())};
    text.copy(made.bytes.data(), N);
    return made;
  }
};
using Tag = Text<127>;
using Id = Text<63>;

// How many times a record has changed since it had that serial. Serials wrap.
constexpr uint64_t steps_since(uint64_t serial, OfferState state) {
  return (state.serial() - serial) & OfferState(UINT64_MAX).serial();
}
// The serial that the record had at `writing`, which names this use of it.
constexpr uint64_t use_of(OfferState state) {
  return steps_since(raw(state.stage()) - raw(OfferStage::kWriting), state);
}

// The start of a body. `count` Items follow.
struct Terms {
  uint64_t serial = 0;  // of the `writing` state under which it was stored
  DeviceTime deadline{};
  Owner offeree;
  uint32_t count = 0;
  Id id;  // empty for a hand-over. One that its add made up has a last byte of 1, past its length
  Tag tag;

  bool is_extent() const { return id.length > 0; }
  // Whether an add may be repeated with its id.
  bool is_named() const { return is_extent() && (id.length == id.bytes.size() || id.bytes.back() == 0); }
  bool belong_to(OfferState state) const { return serial == use_of(state) && count <= kMaxClaimBlocks; }
};

// A block and the generation of its offered word.
struct Item {
  // The device adds this to `block` once an accepted block has been let go, before its word can recur.
  static constexpr uint32_t kStruck = 1U << 31;

  Block block;
  uint32_t generation;
};

// A place in a given claim whose block was released on its own. The receiver's claim has the same gap, so
// that offsets mean what they meant to the giver. The Items are followed by a uint64_t count of these, and
// then by the gaps in order. Last comes a uint64_t: the size with which an extent that was put back had been
// added, or 0.
struct Gap {
  uint32_t position;
  Block block;
};
static_assert(sizeof(Terms) == 216 && sizeof(Gap) == sizeof(Item) &&
              sizeof(Terms) + (kMaxClaimBlocks + 2) * sizeof(Item) <= kOfferBodyBytes);

}  // namespace tenure::offers
