// The device's record of the leases of core/protocol/lease.h. It is in the memory, and so outlasts a restart.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// Call for each range that is loaded. REQUIRES: in the request's section, which a fence waits for.
void note_lease(const Memory& memory, const Call& call, const Range& range);

// Whether a take may yet name a block of the incarnation that `owner` names. REQUIRES: a backed head.
bool is_leased(const Memory& memory, Owner owner, DeviceTime now);
// The same, of any incarnation of the head.
bool has_leases(const Memory& memory, Head head, DeviceTime now);

}  // namespace tenure::device
