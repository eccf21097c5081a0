// Asks all other members that may hold values, by the devices' rolls.
#pragma once

#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/notes.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

struct Roll {
  std::vector<Head> others;  // in order
  bool is_whole = false;
};

Roll load_roll(Lines& lines);

struct Canvassed {
  Holders holders;
  bool all_answered = false;
};

// For each key. REQUIRES: the errand is kFind or kErase.
std::vector<Canvassed> canvass(Lines& lines, Switchboard& board, Errand errand,
                               std::span<const KeyHash> hashes);

}  // namespace tenure::cache
