// An offer's record in its receiver's inbox. docs/extents.md has the protocol; OfferState has the guard's
// rules.
//
// A reader takes the state first, then the body, and then acts by a CAS of that state: only the CAS proves
// that the body belonged to it.
#pragma once

#include <string>

#include "core/protocol/layout.h"
#include "core/runtime/channel.h"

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

inline constexpr Duration kDefaultLifetime = 60s;
inline constexpr Duration kLongestLifetime = 24h;  // of an offer or a release request
// A record that has been `writing` or `taken` for this long is withdrawn, unless it has terms and a live slot
// is still at work on it.
inline constexpr Duration kStepLimit = 3s;

// The start of a body. `count` Items follow.
struct Terms {
  uint64_t serial = 0;  // of the `writing` state under which it was stored
  DeviceTime deadline{};
  Owner offeree;
  uint32_t count = 0;
  Id id;  // empty for a hand-over
  Tag tag;

  bool is_extent() const { return id.length > 0; }
};

// A block and the generation of its offered word.
struct Item {
  Block block;
  uint32_t generation;
};

// A place in a given claim whose block was released on its own. The receiver's claim has the same gap, so
// that offsets mean what they meant to the giver. The Items are followed by a uint64_t count of these, and
// then by the gaps in order.
struct Gap {
  uint32_t position;
  Block block;
};
static_assert(sizeof(Terms) == 216 && sizeof(Gap) == sizeof(Item) &&
              sizeof(Terms) + (kMaxClaimBlocks + 1) * sizeof(Item) <= kOfferBodyBytes);

struct Offer {
  uint64_t index = 0;  // Layout::offer_index
  OfferState state;
  Terms terms;  // zeros until the offerer has stored them

  bool is_open() const { return state.stage() != OfferStage::kAccepted; }
  Word word_of(const Item& item) const { return {terms.offeree, item.generation}; }
  Cas moved_to(const Layout& layout, OfferStage stage, OfferState::Party party) const {
    return {layout.offers.at(index), state.bits(), state.moved_to(stage, party).bits()};
  }
};

struct Inbox {
  HeadRecord head{};
  DeviceTime now{};
  std::vector<Offer> offers;  // in use
  std::vector<Offer> unused;

  bool is_for_live_head(const Offer& offer) const {
    return head.tenancy.is_live() &&
           offer.terms.offeree.incarnation_bits() == Owner::low_bits(head.tenancy.number());
  }
};

// Each of these gives nothing, or false, if the device did not answer.
// Without `terms` it takes one round trip instead of two.
Task<std::optional<Inbox>> read_inbox(Channel& channel, const Layout& layout, Head head, bool terms = true);
// The same, with only the live incarnation's offers whose terms are stored.
Task<std::optional<Inbox>> read_standing(Channel& channel, const Layout& layout, Head head);
// Whether its record has ended since it was read, so that what was read of its body is not its own.
Task<std::optional<bool>> has_ended(Channel& channel, const Layout& layout, Offer offer);
Task<std::optional<std::vector<Item>>> read_items(Channel& channel, const Layout& layout, Offer offer);
// Also nothing if the gaps do not fit the offer.
Task<std::optional<std::vector<Gap>>> read_gaps(Channel& channel, const Layout& layout, Offer offer);
// How many of an accepted offer's blocks its acceptor still holds.
Task<std::optional<BlockCount>> count_held(Channel& channel, const Layout& layout, Offer offer);

// Ends the offer, unless its state has moved on, and frees the blocks that nobody took.
// By a manager, or the receiver's live head. The device logs and counts an offer that has `expired`.
Task<bool> withdraw(Channel& channel, const Layout& layout, Offer offer, bool expired = false);

// Sends any number of CASes, and does not ask which won.
Task<> cas_all(Channel& channel, std::vector<Cas> batch);

}  // namespace tenure::offers
