// Spares hosts the fence for silence when their device has a new address, which they may not have heard of
// yet.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// Call at each start.
void note_address(const Memory& memory, ServerName server, DeviceTime now);

// Call before a manager is admitted. Only from then on could a host be fenced, so its grace begins then.
void excuse_hosts_left_behind(const Memory& memory, DeviceTime now);

// Call after each store of a manager, on any thread. Only its word shows that it has followed a new address.
void review_dialled_address(const Memory& memory, DeviceTime now);

}  // namespace tenure::device
