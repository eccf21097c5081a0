// A manager's poll of the heads, which brings only the records that have changed since its last.
//
// It stands for a load of the control area's front and of every head's record, and is logged as that.
#pragma once

#include <bitset>

#include "core/protocol/records.h"

namespace tenure {

// The request: that of a reply on the same link, or 0 for all records.
enum class HeadsVersion : uint64_t {};

// The reply. The listed heads' records follow, in order.
struct HeadChanges {
  ControlFront front;
  HeadsVersion version;
  std::bitset<kMaxHeads> listed;
};

}  // namespace tenure
