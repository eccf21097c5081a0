// Reads a serving trace: a line of JSON for each request, with its `timestamp` and `hash_ids`.
#pragma once

#include "bench/workload.h"

namespace tenure::bench {

// By worker, each in order of time. Throws std::invalid_argument, naming the line.
std::vector<std::vector<TraceRequest>> load_trace(const std::filesystem::path& file, double speedup,
                                                  uint32_t workers, uint64_t seed);

}  // namespace tenure::bench
