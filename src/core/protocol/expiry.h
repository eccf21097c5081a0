// An OfferCleaner that ends an overdue offer says so in the party of the `unused` state, which names nobody.
// The device then logs an event and counts it.
#pragma once

#include "core/protocol/records.h"

namespace tenure {

constexpr OfferState::Party expiry_of(uint32_t blocks) { return blocks << 2 | 3; }

// 0 unless the state marks an expiry.
constexpr uint32_t blocks_expired(OfferState state) {
  return state.stage() == OfferStage::kUnused && (state.party() & 3) == 3 ? state.party() >> 2 : 0;
}

}  // namespace tenure
