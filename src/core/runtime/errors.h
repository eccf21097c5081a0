// The errors that both a worker's calls and an operator's give.
#pragma once

#include <string_view>

#include "core/base/units.h"
#include "tenure/error.h"

namespace tenure {

// With no `why`, it gives the reason that a device has for that failure.
Error refused(Failure failure, BlockCount blocks, std::string_view why = {});
Error unavailable(std::string_view why);

// Throws std::invalid_argument if it is negative.
Duration checked_timeout(Duration timeout);

}  // namespace tenure
