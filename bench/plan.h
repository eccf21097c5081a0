// Which faults hit whom, and when. It is all drawn before the run, so that timing cannot change it.
#pragma once

#include "bench/demand.h"

namespace tenure::bench {

// One fault on one party.
struct Injection {
  Action action{};
  Party target{};
  uint32_t index = 0;  // a head, or a worker counted over all hosts, or a manager, or a device
  Duration from{};
  Duration until{};  // no later than the end of the run

  bool is_on_host_or_agent() const { return target == Party::kHost || target == Party::kAgent; }
  bool operator==(const Injection&) const = default;
};

// In order of `from`.
std::vector<Injection> plan_faults(const Workload& workload, const Demand& demand);

}  // namespace tenure::bench
