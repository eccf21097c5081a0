// What a host's workers say that they hold.
#pragma once

#include <map>

#include "client/agent_link/block_list.h"
#include "control/pool/service_links.h"

namespace tenure::monitor {

using agent::Run;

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

HostHoldings parse_holdings(const std::string& answer);

struct AgentAnswer {
  std::string failure;  // as above
  std::string text;
};

// Asks the host's agent by way of one of `devices`, and waits for an answer that is newer than the call.
// Its text is empty if it is far larger than one that lists `listable` blocks.
Task<AgentAnswer> ask_agent(control::ServiceLinks& services, std::vector<DeviceIndex> devices, Head head,
                            AgentTopic topic, BlockCount listable = 0, uint64_t subject = 0);
Task<HostHoldings> ask_host(control::ServiceLinks& services, std::vector<DeviceIndex> devices, Head head,
                            BlockCount pool_blocks);

}  // namespace tenure::monitor
