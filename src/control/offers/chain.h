// The chains of CASes with which each end of an offer commits. A chain stops at its first miss.
#pragma once

#include "control/offers/offer.h"
#include "control/offers/table_session.h"

namespace tenure::offers {

using Chain = std::vector<Cas>;

// The CAS that passes an entry's word on to `next`.
Cas passing(const TableSession& session, const TableEntry& entry, Owner next);
// Moves `offer` on, and returns the CAS that does the same to its record.
Cas moving(const TableSession& session, Offer& offer, OfferStage stage, OfferState::Party party);

// The most CASes in one request of a chain: an even number. The simulation lowers it, so that small offers
// take several.
inline thread_local size_t most_in_a_request = kMaxBatch;

// Where a chain stopped, and why. kBroken: from there on the outcome is unknown.
struct Stop {
  size_t index = 0;
  Status status = Status::kOk;
};
Task<Stop> run_chain(TableSession& session, Chain chain);

struct Snapshot {
  OfferState state;
  Entries entries;
};
// How a record and its words stand after a chain. Nothing, if the session is lost. No step of a worker's
// chain is still to come, since the device drains its old connection. A manager's may arrive at any time.
Task<std::optional<Snapshot>> look_again(TableSession& session, uint64_t record, Entries entries);

}  // namespace tenure::offers
