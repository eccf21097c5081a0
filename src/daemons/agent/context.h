// What all parts of one agent have in common.
#pragma once

#include <algorithm>

#include "daemons/agent/agent.h"

namespace tenure::agent {

struct AgentContext {
  Runtime& runtime;
  AgentOptions options;
  AgentEnvironment& environment;
  State state;  // as saved, but for members that have died since
  Signal grants_due{runtime};
  const Duration phase{runtime.random() % Duration(4s).count()};

  // The agent must not act on a change that it could not save.
  [[nodiscard]] bool commit(State next) {
    if (next != state && !environment.save(next)) return false;
    state = std::move(next);
    return true;
  }

  // The time to the next multiple of `period`, by a phase of this agent's own. So all its devices' beats and
  // looks wake it once, and agents that start together do not act together.
  Duration until_tick(Duration period) const {
    return period - (runtime.now().time_since_epoch() + phase) % period;
  }

  // Large clusters look around less often, to bound the load on a device.
  bool is_large() const { return options.hosts > 256; }
  Duration scan_interval() const { return 1s * std::clamp(options.hosts / 256, 1U, 4U); }
};

}  // namespace tenure::agent
