// When a contiguous claim fails although there is room, a manager asks the holders of the emptiest segments
// to let those blocks go, and keeps small claims out of them meanwhile. It only asks.
#pragma once

#include <map>

#include "control/offers/request.h"
#include "core/protocol/clearing.h"

namespace tenure::offers {

// Asks the holders of `words`, which begin at `first`. Returns the heads, by when their requests lapse.
Task<std::multimap<DeviceTime, Head>> ask_to_vacate(Channel& channel, const Layout& layout, Block first,
                                                    std::span<const Word> words,
                                                    std::optional<Clearing::Party> cleared_for);

// Never ends.
Task<> defragment(Channel& channel, Layout layout);

}  // namespace tenure::offers
