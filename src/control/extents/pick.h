// Chooses the free blocks of one device that an extent will have.
#pragma once

#include "control/offers/table_session.h"
#include "tenure/error.h"
#include "tenure/extent.h"

namespace tenure::extents {

// Fills `entries`, or says why it cannot. It holds none of the blocks, so a worker may still claim one first.
// Throws tenure::Refused if a listed block is not free, and std::invalid_argument if one is listed twice.
Task<std::optional<Failure>> pick(offers::TableSession& session, const AddOrder& order,
                                  offers::Entries& entries);

}  // namespace tenure::extents
