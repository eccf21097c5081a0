// One run: a storm of calls and faults, ten quiet seconds, and then the promises that need quiet.
#pragma once

#include "scheduler.h"

namespace tenure::sim {

// Afterwards the scheduler has the failure, if there was one.
void run_scenario(Scheduler& scheduler, bool only_full_pool, bool only_outages, bool many_devices);

enum class Scene : uint8_t { kSteady, kWait, kJoin, kRecover };  // of a full pool

// With no faults, and nothing else.
void run_scene(Scheduler& scheduler, Scene scene, bool many_devices);

}  // namespace tenure::sim
