// The worker's part in gathering room on one device, for a claim that the managers have placed there.
#pragma once

#include "client/worker/back/demand.h"
#include "core/protocol/large_claims.h"

namespace tenure::worker {

class FairShare;

class Placement {
 public:
  Placement(const Router& router, const Demand& demand, const FairShare& share)
      : router_(router), demand_(demand), share_(share) {}

  // Call it with each new set of figures.
  void follow(const Figures& fresh);

  bool has_placed_claim() const;
  bool has_place_for_run() const;
  // The size of its claim that waits, if it makes room for that in its own share. It then counts it as held.
  BlockCount awaited() const;
  bool gives_way(BlockCount blocks) const;
  DeviceSet barred(BlockCount blocks) const;
  BlockCount to_move(size_t device) const;
  // What a claim of that size may use of the device's free blocks.
  BlockCount free_for(size_t device, BlockCount blocks) const;
  // The same, of what is `left` of the worker's share. REQUIRES: there are figures.
  int64_t allowance(int64_t left, BlockCount blocks) const;
  // Where a listener should free what it owes, if that matters.
  std::optional<size_t> gathers_on() const;

 private:
  int64_t spare() const;
  const Search& search(size_t device) const { return router_.tenancy(device)->search; }

  const Router& router_;
  const Demand& demand_;
  const FairShare& share_;
  Figures figures_;
  BlockCount free_or_own_ = 0;  // on the placed device, when those came
  BlockCount keep_ = 0;         // what it may keep there
};

}  // namespace tenure::worker
