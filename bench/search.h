// Finds the highest rate at which claims' p99 stays under a millisecond.
#pragma once

#include <functional>

#include "bench/report.h"

namespace tenure::bench {

// Runs a workload on a fresh cluster, and returns its report.
using Trial = std::function<Json(const Workload&)>;

// Each trial is the workload's first phase, cut to `seconds`, with no faults. Returns the report of the best
// that passed, or else of the last, with all the trials under "search". A broken promise ends the search.
Json search_rate(Workload workload, double seconds, const Trial& trial);

}  // namespace tenure::bench
