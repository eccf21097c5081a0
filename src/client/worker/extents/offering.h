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

// What a claim remembers of the offer that it came from.
struct Origin {
  offers::Offer offer;
  bool listed = false;  // an `accepted` record has its blocks
};

struct Taken {
  Status status = Status::kMismatch;  // kOk, or kBadRequest from a device that is too old
  Entries entries;
  std::vector<offers::Gap> gaps;
};

// Takes all of a ready offer's blocks, or none: none if `wanted` turns false before the commit is sent.
// `offer` is left with its record's last state.
Task<Taken> take_offer(DeviceTenancy& tenancy, offers::Offer& offer, std::function<bool()> wanted);

}  // namespace tenure::worker
