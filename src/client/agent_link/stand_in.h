// A worker's heartbeat for its host, from when the agent says that it is stopping until another one is back
// on that device.
//
// So the host keeps its claims for as long as one of its workers lives, and no longer: after a shutdown it is
// fenced within seconds. A device that was away when the agent stopped hears the workers when it returns.
#pragma once

#include <map>

#include "core/protocol/grace.h"
#include "core/protocol/grant.h"
#include "core/runtime/channel.h"

namespace tenure::agent {

// Four beats fit the shortest silence timeout. More would be most of the work of an idle pool.
inline constexpr Duration kBeatInterval = 250ms;

class StandIn {
 public:
  explicit StandIn(Runtime& runtime) : runtime_(runtime) {}

  // REQUIRES: it is given every grant, since a ticket need not repeat its credential.
  void update(const Grant& grant);

 private:
  Task<> beat(Ticket ticket);

  Runtime& runtime_;
  std::map<size_t, Ticket> tickets_;  // by device: the last that had a credential
  std::map<size_t, Task<>> beats_;
};

}  // namespace tenure::agent
