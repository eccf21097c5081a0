// Whether what a client sent makes sense at all, whoever sent it. Nothing behind this checks it again.
#pragma once

#include <optional>

#include "core/protocol/expiry.h"
#include "core/protocol/identity.h"
#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure::device {

// The most that a request can produce.
struct Needs {
  uint32_t records = 1;
  size_t reply_bytes = 0;
};

// None if the request is malformed.
std::optional<Needs> needs_of(const Layout& layout, Op op, ByteView payload);

inline bool is_expiry(const Layout& layout, const Cas& cas) {
  return layout.offers.contains(cas.address) && blocks_expired(OfferState(cas.desired)) > 0;
}

inline bool is_revocation(const Layout& layout, const Cas& cas) {
  return layout.policy.contains(cas.address) &&
         cas.address ==
             layout.policy.at(layout.policy.index_of(cas.address)) + offsetof(PolicyRecord, key_floor);
}

bool is_well_formed(const Layout& layout, const Range& range);
bool is_well_formed(const Identity& identity);

}  // namespace tenure::device
