// When a contiguous claim fails although there is room, a manager asks the holders of the emptiest segments
// to let those blocks go, and keeps small claims out of them meanwhile. It only asks.
#pragma once

#include "control/offers/request.h"

namespace tenure::offers {

// Never ends.
Task<> defragment(Channel& channel, Layout layout);

}  // namespace tenure::offers
