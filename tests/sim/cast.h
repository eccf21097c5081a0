// Everyone who takes part in a run, besides the devices.
#pragma once

#include "admin.h"
#include "host.h"

namespace tenure::sim {

struct Cast {
  Cast(World& world, unsigned manager_count) : admin(world, managers) {
    for (unsigned index = 0; index < manager_count; ++index) {
      managers.emplace_back(world, index, manager_count);
    }
    for (uint16_t head = 0; head < world.heads; ++head) hosts.emplace_back(world, Head{head}).boot();
  }

  std::deque<ManagerHost> managers;
  Admin admin;
  std::deque<Host> hosts;  // by Head, and then any that were started with another's head number
};

}  // namespace tenure::sim
