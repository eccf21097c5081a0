// A run's results, for programs and for people. bench/README.md explains each figure.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/results.h"

namespace tenure::bench {

using Json = nlohmann::ordered_json;

Json make_report(const Workload& workload, const Results& results);
std::string summarize(const Json& report);

}  // namespace tenure::bench
