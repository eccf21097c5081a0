// Room in a receiver's quota for the rest of an offer that is partly made.
//
// An offered word cannot go back to its giver, so an offer must be refused whole or not at all. A large one
// takes several requests, and a killed server may cut any short. So with an offer's first word the device
// counts all that its record lists as offered. The later words draw on that, whatever the quota has become,
// and what is left lapses when the record changes or the receiver is fenced.
#pragma once

#include "core/protocol/offer_body.h"
#include "device/memory/control_area.h"

namespace tenure::device {

class Pledges {
 public:
  Pledges(Memory& memory, Census& census, const ControlArea& control, const Data& bodies)
      : memory_(memory), census_(census), control_(control), bodies_(bodies) {}

  // As Census::reserve, for the next `words` of a chain, which are wanted whole and begin with `first`.
  // `may_go_on`: nothing follows them in their request.
  uint32_t reserve(const Caller& caller, const OwnerChange& transfer, const Cas& first, uint32_t words,
                   bool may_go_on);

  // Pledges the rest of each offer that had begun, and charges the givers of those that are open.
  // REQUIRES: the census is counted, and nothing else runs.
  void recover();

 private:
  using Inbox = std::array<OfferState, kOffersPerHead>;
  Inbox inbox_of(Head head) const;
  // These two require the record's lock. No items, unless the record is in that state, with terms for `to`.
  uint32_t count_items(uint64_t record, OfferState state, Owner to) const;
  offers::Item item_at(uint64_t record, uint32_t place) const;

  Memory& memory_;
  Census& census_;
  const ControlArea& control_;
  const Data& bodies_;
};

}  // namespace tenure::device
