// What all parts of one agent have in common.
#pragma once

#include <algorithm>
#include <bitset>
#include <map>

#include "control/pool/policy.h"
#include "core/protocol/rest.h"
#include "daemons/agent/agent.h"

namespace tenure::agent {

struct AgentContext {
  Runtime& runtime;
  AgentOptions options;
  AgentEnvironment& environment;
  State state;  // as saved, but for members that have died since
  Signal grants_due{runtime};
  const Duration phase{runtime.random() % kLongestRest.count()};
  // The devices on which another agent has this head, and whether it has been seen to beat there.
  std::map<DeviceIndex, bool> rivals{};
  std::bitset<kMaxDevices> removed{};  // as another device's policy says, whatever cluster.toml does
  std::vector<size_t> homes{};         // see home_devices.h
  // The latest from each device. It outlives the channels, as when the device is restored at another address.
  std::array<Milestone, kMaxDevices> milestones{};

  void note_removals(const control::Policy& policy) {
    for (size_t device = 0; device < kMaxDevices; ++device) {
      if (policy.removes(device)) removed.set(device);
    }
  }

  // Of two agents that each have the head on some devices, the one without the first of those gives way.
  bool must_yield(DeviceIndex device) const {
    return std::any_of(rivals.begin(), rivals.lower_bound(device),
                       [](const auto& rival) { return rival.second; });
  }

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
