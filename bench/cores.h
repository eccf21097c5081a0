// In a rack, devices and hosts are separate machines. On one machine the nearest thing is separate cores:
// otherwise waking workers take turns with the server's threads, and the tail measures the scheduler.
#pragma once

#include <sched.h>

#include <optional>

namespace tenure::bench {

struct Cores {
  cpu_set_t servers;
  cpu_set_t others;
};

// About a third of them, on a machine with enough to divide.
unsigned default_server_cores();

// Nothing for 0, which leaves all cores to all. Throws std::invalid_argument if none would be left over.
std::optional<Cores> divide_cores(unsigned for_servers);

}  // namespace tenure::bench
