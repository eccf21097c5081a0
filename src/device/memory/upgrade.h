// Brings the contents of a device in layout 1, where a block's address fixed its memory, into the present
// one.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// Does nothing unless an upgrade has begun. After a kill, or if it throws for lack of memory, the next call
// carries on. REQUIRES: nothing else uses the memory.
void finish_upgrade(const Memory& memory);

}  // namespace tenure::device
