// Asks the hosts that the hints name, one after another, and then all members if the hints may lack a holder.
#pragma once

#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

// Seeks the keys that have no finding yet, and returns the holder of each that it finds.
// It waits for those that are on their way to an heir, which this host's keeper too may name. It asks again
// for those whose letters were cut short, for as long as others arrive.
// REQUIRES: the first hints are these keys'.
std::vector<std::optional<Head>> inquire(Lines& lines, Switchboard& board, const Hints& hints, Errand errand,
                                         std::span<Sought> keys, bool asks_own_keeper);

}  // namespace tenure::cache
