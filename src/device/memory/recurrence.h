// An accepted offer's record counts a block as held while that has the word which the accept gave it. A
// generation wraps, so the word can recur. Twice in each turn of a generation, the device therefore strikes
// from the records the blocks that have been let go. At one of those times the block has another word.
#pragma once

#include "device/memory/control_area.h"

namespace tenure::device {

// Whether that must be done before a request's CASes.
bool nears_recurrence(const Layout& layout, ByteView cases);
void strike_released(const Memory& memory, const ControlArea& control, Data& bodies);

}  // namespace tenure::device
