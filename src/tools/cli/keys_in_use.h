// How far a rotation of the keys has got, by what the devices say: which roots they admit, and under which
// one each agent beats and each manager polls.
#pragma once

#include <set>

#include "core/config/key_rotation.h"
#include "core/config/pids.h"

namespace tenure::cli {

using Daemons = std::set<cluster::DaemonId>;

struct KeysInUse {
  std::vector<unsigned> unreached;  // devices. Unless this is empty, nothing else is known
  Daemons behind;                   // those to restart next, with the files of this stage
  Daemons away;                     // hosts and managers that are not at work
  // For the operator: why the next restart would stop the pool. Nobody is `behind` until that is mended.
  std::string obstacle;

  bool is_caught_up() const { return unreached.empty() && behind.empty() && obstacle.empty(); }
};

// Throws if the pool shows that the admin folder is out of date, since its keys could shut a daemon out.
KeysInUse find_keys_in_use(const cluster::Config& config, const cluster::KeyRotation& rotation);

}  // namespace tenure::cli
