// What a host's workers say that they hold.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "cluster/config.h"

namespace tenure::monitor {

struct Run {
  PoolBlock first = 0;
  BlockCount count = 0;
  auto operator<=>(const Run&) const = default;
};

struct WorkerHoldings {
  std::string name;
  bool answered = false;
  bool busy = false;  // calls were in progress, whose blocks are in the table but in no run
  std::map<DeviceIndex, Incarnation> incarnations;
  std::vector<Run> runs;  // in order

  bool holds(PoolBlock block) const;
};

struct HostHoldings {
  std::string failure;  // not empty: why the host could not be asked
  std::map<Slot, WorkerHoldings> workers;
};

// From an agent's answer to the topic "holdings".
HostHoldings parse_holdings(const nlohmann::json& answers);

// Waits for the answer, which is newer than the call. It goes through the agent's socket if the agent runs on
// this machine, and otherwise to its HTTP address.
HostHoldings ask_host(const cluster::Config& config, Head head);

// Tells an agent of this pool from another's that has the same address.
inline std::string name_of_pool(const cluster::Config& config) { return config.devices[0].address; }

}  // namespace tenure::monitor
