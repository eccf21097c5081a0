// One run: a few rounds of calls under faults, each followed by calm and a census of every key.
#pragma once

#include "../scheduler.h"

namespace tenure::sim {

// `kinds` are those of Faults that it may draw from. None means all.
void run_cache_scenario(Scheduler& scheduler, const std::vector<std::string>& kinds, bool has_rules);
// Here none means none.
void run_tenants_scenario(Scheduler& scheduler, const std::vector<std::string>& kinds);
void run_evictions_scenario(Scheduler& scheduler);

}  // namespace tenure::sim
