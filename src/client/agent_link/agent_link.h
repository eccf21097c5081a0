// A worker's end of the agent's socket. It joins, shows the agent that this process lives, and takes up the
// same slot again when the agent restarts. Destroying it gives the slot up.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/agent_link/count_file.h"
#include "core/config/accounts.h"
#include "core/net/loop.h"
#include "core/protocol/grant.h"

namespace tenure::agent {

class AgentLink {
 public:
  struct Events {
    std::function<void(const Grant&)> granted;
    std::function<void(Fd)> shared_permits;  // the file in which the host's workers mark dropped claims
    std::function<void(DeviceIndex)> rung;   // there may be offers or release requests on that device
    // The agent is not there, or refuses (`lasting`: as with 32 workers already). The link keeps trying.
    std::function<void(const std::string& why, bool lasting)> failed;
    // The agent asks on an operator's behalf: "metrics" or "holdings".
    std::function<nlohmann::json(const std::string& topic)> asked;
  };

  AgentLink(net::Loop& loop, cluster::AgentSocket socket, std::string worker_name, Events events);
  ~AgentLink();

  // Asks the agent to free that tenancy's blocks and begin another. It is dropped if the agent is away.
  void report_lost(const Identity& tenancy);
  // Answers "metrics" unasked, so that the host's totals have all that this worker has done.
  void leave_counts();
  // Made at the first call.
  const std::shared_ptr<CountFile>& count_file();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::agent
