// The two steps by which a manager makes room for a contiguous claim: it keeps small claims out of a place,
// which costs nobody anything, and it asks the holders there to let their blocks go. It only asks.
#pragma once

#include <map>
#include <set>

#include "control/offers/request.h"
#include "core/protocol/clearing.h"

namespace tenure::offers {

inline constexpr Duration kAskFor = 2s;  // how long either step stands

// Takes that wish for a run off the device, and keeps small claims out of its emptiest places. False if
// another manager has taken it.
Task<bool> take_wish(Channel& channel, const Layout& layout, BlockCount wanted);

// Asks those workers for their blocks in the place. Returns their heads, by when their requests lapse.
Task<std::multimap<DeviceTime, Head>> ask_to_vacate(Channel& channel, const Layout& layout, Clearing place,
                                                    bool is_kept, std::set<Clearing::Party> workers);

}  // namespace tenure::offers
