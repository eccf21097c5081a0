// A worker's two ends of an offer on one device. Each end commits with one chain of CASes, so a party that
// stalls or gives up has done all of its step or none.
#pragma once

#include "client/worker/front/holding.h"
#include "control/offers/publishing.h"

namespace tenure::worker {

using offers::Proposal;
using offers::Published;

// Offers blocks that this slot holds.
Task<Published> publish(DeviceTenancy& tenancy, Entries entries, Proposal proposal);

// What a claim remembers of the offers that its blocks came from.
struct Origin {
  struct Part {
    offers::Tag tag;
    uint32_t first = 0;  // among the claim's entries
    uint32_t end = 0;
    bool listed = false;  // an `accepted` record has its blocks
  };
  std::vector<Part> parts;
  offers::Offer offer;  // unless the claim is `joined` from others
  bool joined = false;
  // Until the program has the claim, the worker must be able to put the whole offer back. So it keeps the
  // offer's record, and the `rest` of an extent that was taken in part.
  bool provisional = false;
  Entries rest;
};

inline bool may_be_put_back(const Holding& holding) {
  return holding.extras && holding.extras->origin && !holding.extras->origin->joined;
}

// Withdraws the extent with those terms, if an operator has asked for its tag back.
Task<> withdraw_if_asked(DeviceSession& session, offers::Terms terms);

// So that a release by tag still finds the blocks. REQUIRES: `joined` has what `claims` held, in order.
void inherit_tags(Holding& joined, std::span<Holding* const> claims);

struct Taken {
  Entries entries;  // none if it was not taken
  std::vector<offers::Gap> gaps;
};

// Takes all of a ready offer's blocks, or none: none if `wanted` turns false before the commit is sent.
// `offer` is left with its record's last state.
Task<Taken> take_offer(DeviceTenancy& tenancy, offers::Offer& offer, std::function<bool()> wanted);

}  // namespace tenure::worker
