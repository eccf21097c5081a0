// The cores that one of a machine's devices keeps to. Left to the kernel, two devices' polling threads often
// share a core while another is idle. See journal/device-capacity.md.
#pragma once

#include <sched.h>

namespace tenure::server {

struct CoreShare {
  // Its part of `all`, which is all of them if the devices cannot have a core each.
  cpu_set_t of(const cpu_set_t& all) const;
  // Confines the calling thread to its part of the main thread's cores, if those have changed since the last
  // call. So it follows `taskset` and a cgroup's CPU set.
  void keep_to() const;

  unsigned place = 0;  // among the machine's devices
  unsigned devices = 1;
  unsigned least = 1;  // cores, which may be its neighbours' too
};

}  // namespace tenure::server
