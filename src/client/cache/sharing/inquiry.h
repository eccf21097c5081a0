// Asks the hosts that the hints name.
#pragma once

#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

// Gives each key a finding, and clears the hints that prove wrong. REQUIRES: the first hints are these keys'.
void inquire(Lines& lines, Switchboard& board, Hints& hints, Errand errand, std::span<Sought> keys,
             std::optional<Head> known_holder = {});

}  // namespace tenure::cache
