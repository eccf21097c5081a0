// Asks the hosts that the hints name, one after another, and then all members if the hints may lack a holder.
#pragma once

#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

// Seeks the keys that have no finding yet, and returns the holder of each that it finds.
// REQUIRES: the first hints are these keys'.
std::vector<std::optional<Head>> inquire(Lines& lines, Switchboard& board, const Hints& hints, Errand errand,
                                         std::span<Sought> keys, std::optional<Head> known_holder = {});

// For a publisher. Has the other hosts that the hints name check theirs, since a keeper that starts empty
// knows of none, and a program of 0.5.0 reads only a key's first.
void doubt_other_holders(Lines& lines, const Hints& hints, std::span<const KeyHash> hashes);

}  // namespace tenure::cache
