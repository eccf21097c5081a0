// For a claim that fits its host's quota, but no device's part of it: a manager must move the parts.
#pragma once

#include <map>

#include "client/worker/back/demand.h"

namespace tenure::worker {

class QuotaWait {
 public:
  struct Want {
    BlockCount blocks = 0;
    std::optional<DeviceSet> runs_on{};  // for a run: the devices that had one, and refused it for their part
    bool insists = false;                // victims have ended for it
  };

  QuotaWait(const Router& router, Demand& demand) : router_(router), demand_(demand) {}

  // Waits under a second. True: some device would now grant the claim. A worker that is refused all the time,
  // as one that evicts is, does not wait for the sake of a small claim, unless it has shrunk by as much as a
  // large one.
  Task<bool> await(Want want);
  static BlockCount always_waits_from(BlockCount quota) { return quota / 16; }
  // Asks for the move and does not wait, unless it has lately asked.
  void ask(BlockCount blocks);

  // False if a device shows that the host's quota is still no more than that.
  Task<bool> may_be_above(BlockCount quota);

 private:
  enum class Prospect : uint8_t { kNone, kUnknown, kAfterAMove, kNow };

  // It tells the managers if a move would help. From `end` on it waits for no silent device.
  // `earlier` has what the host held on each device in a look that found too little of the quota left.
  Task<Prospect> look(Want want, Instant end, std::map<size_t, BlockCount> earlier);

  const Router& router_;
  Demand& demand_;
  BlockCount quota_ = 0;  // as last read
  Instant looked_ = Instant::min();
  Instant refused_ = Instant::min();
  BlockCount held_when_refused_ = 0;  // the most, since it last waited
  Task<Prospect> asking_;
};

}  // namespace tenure::worker
