// Scenes in a pool that has no room: promise 12, and what a claim may expect once its rivals stop.
#pragma once

#include "scenario.h"
#include "stage.h"

namespace tenure::sim {

inline constexpr BlockCount kSmallestSharedPool = 100;

// Plays one of them, in some runs. REQUIRES: the faults are over.
void share_a_full_pool(Stage& stage, std::optional<Scene> only = {});

}  // namespace tenure::sim
