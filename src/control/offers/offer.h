// An offer's record in its receiver's inbox. docs/formats/offers.md has the protocol; OfferState has the
// guard's rules.
//
// A reader takes the state first, then the body, and then acts by a CAS of that state: only the CAS proves
// that the body belonged to it.
#pragma once

#include <map>

#include "core/protocol/layout.h"
#include "core/protocol/offer_body.h"
#include "core/runtime/channel.h"

namespace tenure::offers {

inline constexpr Duration kDefaultLifetime = 60s;
inline constexpr Duration kLongestLifetime = 24h;  // of an offer or a release request
// A record that has been `writing` or `taken` for this long is withdrawn, unless it has terms and a live slot
// is still at work on it.
inline constexpr Duration kStepLimit = 3s;

struct Offer {
  uint64_t index = 0;  // Layout::offer_index
  OfferState state;
  Terms terms;           // zeros until the offerer has stored them
  BlockCount added = 0;  // from read_added, once an extent has been taken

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
  std::vector<Offer> unwritten;  // those with no terms, which read_standing leaves out of `offers`

  bool is_crowded() const { return offers.size() > unused.size(); }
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
Task<std::optional<std::vector<Item>>> read_items(Channel& channel, const Layout& layout, Offer offer,
                                                  bool struck_too = false);
// Also nothing if the gaps do not fit the offer.
Task<std::optional<std::vector<Gap>>> read_gaps(Channel& channel, const Layout& layout, Offer offer);
// The size with which an extent was added. It has fewer blocks if only a part of it was put back.
Task<std::optional<BlockCount>> read_added(Channel& channel, const Layout& layout, Offer offer);
// How many of an accepted offer's blocks its acceptor still holds.
Task<std::optional<BlockCount>> count_held(Channel& channel, const Layout& layout, Offer offer);

// Ends the offer, unless its state has moved on, and frees the blocks that nobody took.
// By a manager, or the receiver's live head. The device logs and counts an offer that has `expired`.
Task<bool> withdraw(Channel& channel, const Layout& layout, Offer offer, bool expired = false);

// If the inbox is over half full, ends the accepted records whose blocks have all gone, and whose ids nobody
// may repeat. By a manager, or the receiver's live head.
Task<> make_room_in_inbox(Channel& channel, const Layout& layout, Head head);

// Frees those of the head's offered words that no open record lists. An offer's record is written before its
// words, so nobody will come for them. REQUIRES: the words were read before this call.
Task<> free_unlisted(Channel& channel, const Layout& layout, Head head, std::map<Block, Word> orphans);

// Sends any number of CASes, and does not ask which won.
Task<> cas_all(Channel& channel, std::vector<Cas> batch);

}  // namespace tenure::offers
