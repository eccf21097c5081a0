// Asks all other members that may hold values, by the devices' rolls.
#pragma once

#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/notes.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

struct Roll {
  std::vector<Head> others;  // in order
  bool is_whole = false;
  Enrolments enrolments;

  // Those of `prompt` through which that keeper can be asked. All of them if none is known.
  DeviceSet ways_to(Head keeper, DeviceSet prompt) const;
  // Whether some keeper is not on that device's roll, and so may have no hints there.
  bool lacks_any_on(size_t device) const;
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
