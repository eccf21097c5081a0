// Erases keys on the other members. Hints get lost, and name only one copy, so it goes by the devices' rolls.
#pragma once

#include "client/cache/sharing/notes.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

// For each key: kOutOfReach if some member may still have it, or else whether any had it.
std::vector<Finding> erase_elsewhere(Lines& lines, Switchboard& board, std::span<const KeyHash> hashes);

}  // namespace tenure::cache
