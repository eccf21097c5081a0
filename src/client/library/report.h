// What a worker tells operators, by way of its agent.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "client/worker/worker_core.h"

namespace tenure::library {

// "holdings": {"devices": [{"device", "incarnation", "epoch", "blocks": a BlockList's text}], "busy"}.
//     `busy` counts the calls in progress, whose blocks are in the table but not in a list.
// "metrics": {"counts": {NAME: N}, "claims", "releases", "refusals": {REASON: N},
//     "claim_seconds": {"sum", "buckets": [[upper bound, N in this bucket alone], ...]}}; the last bound is
//     null.
nlohmann::json report(const std::string& topic, worker::WorkerCore& core,
                      const std::map<std::string, uint64_t>& counts);

}  // namespace tenure::library
