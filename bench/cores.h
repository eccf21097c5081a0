// In a rack, devices and hosts are separate machines. On one machine the nearest thing is separate cores:
// otherwise waking workers take turns with the server's threads, and the tail measures the scheduler.
#pragma once

#include <sched.h>

namespace tenure::bench {

struct Cores {
  cpu_set_t servers;
  cpu_set_t light_hosts;
  cpu_set_t others;
};

// About a third of them, on a machine with enough to divide.
unsigned default_server_cores();

// An eighth, likewise.
unsigned default_light_cores();

// Those who get 0 share the others' cores. Throws std::invalid_argument if none would be left over.
Cores divide_cores(unsigned for_servers, unsigned for_light_hosts);

}  // namespace tenure::bench
