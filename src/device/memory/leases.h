// The device's record of the leases of core/protocol/lease.h. It is in the memory, and so outlasts a restart.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// Call for each range that is loaded. REQUIRES: in the request's section, which a fence waits for.
void note_lease(const Memory& memory, const Call& call, const Range& range);
// A dead worker takes nothing, so only one that may live keeps its lease past its slot's fence. Call the
// first before that fence's barrier, and the second after it.
void note_if_slot_may_live(const Memory& memory, Owner holder, bool may_live);
void keep_slots_lease(const Memory& memory, Owner holder);

// Whether a take may yet name a block of the incarnation that `owner` names. REQUIRES: a backed head.
bool is_leased(const Memory& memory, Owner owner, DeviceTime now);
// The same, of the worker in a fenced slot.
bool is_slot_leased(const Memory& memory, Owner holder, DeviceTime now);
// The same, of any incarnation of the head.
bool has_leases(const Memory& memory, Head head, DeviceTime now);

}  // namespace tenure::device
