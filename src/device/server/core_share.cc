#include "device/server/core_share.h"

#include <unistd.h>

#include <algorithm>

namespace tenure::server {

cpu_set_t CoreShare::of(const cpu_set_t& all) const {
  const unsigned cores = CPU_COUNT(&all);
  if (cores < devices) return all;
  const unsigned first = place * cores / devices;
  const unsigned count = std::max((place + 1) * cores / devices - first, least);
  cpu_set_t own{};
  for (unsigned core = 0, seen = 0; seen < cores; ++core) {
    if (CPU_ISSET(core, &all) && (seen++ + cores - first) % cores < count) CPU_SET(core, &own);
  }
  return own;
}

// A refusal costs only speed.
void CoreShare::keep_to() const {
  thread_local cpu_set_t last{};
  cpu_set_t all;
  if (devices == 1 || sched_getaffinity(getpid(), sizeof all, &all) != 0 || CPU_EQUAL(&all, &last)) return;
  last = all;
  const cpu_set_t own = of(all);
  sched_setaffinity(0, sizeof own, &own);
}

}  // namespace tenure::server
