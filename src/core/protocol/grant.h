// What an agent tells a worker. It sends the whole of it again whenever any part changes.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/identity.h"
#include "core/protocol/testimony.h"
#include "core/protocol/wire.h"

namespace tenure {

struct Ticket {
  Endpoint endpoint;
  PoolBlock first_block = 0;
  BlockCount blocks = 0;
  // A credential for another tenancy than the last one means that the last one is fenced. One for the same
  // tenancy only brings a new key. None means nothing new.
  std::optional<Credential> credential;
  Status obstacle = Status::kOk;         // why there is no credential: kBanned, kBroken, ...
  FenceCause cause = FenceCause::kNone;  // of the last fence that the agent knows of
  bool removed = false;                  // the device has left the pool, and its claims with it
  std::string trouble;                   // with kBroken: the agent's link_trouble()
  std::optional<BlockCount> unbacked{};  // see Capacity; none until the agent has read it
  bool operator==(const Ticket&) const = default;
};

struct Grant {
  Head head{};
  Slot slot{};
  uint32_t hosts = 1;                          // in the cluster's configuration, for fair shares
  std::vector<Ticket> devices;                 // by DeviceIndex
  bool agent_stops = false;                    // so its workers must beat for the host until it is back
  std::shared_ptr<Testimonies> testimonies{};  // the slot's; null if the agent keeps none
  bool operator==(const Grant&) const = default;
};

}  // namespace tenure
