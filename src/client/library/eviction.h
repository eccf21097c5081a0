// One call's dealings with its `evict`, which runs on the caller's thread and outside every lock.
#pragma once

#include "client/library/engine.h"

namespace tenure::library {

class Eviction {
 public:
  // Victims on a late device give no usable block, so an outage must not cost a cache many. An insert may be
  // a take from the stock and then a claim, and ends at most four in all.
  static constexpr unsigned kLateForStock = 1;
  static constexpr unsigned kLateForClaim = 3;

  Eviction(Engine& engine, const Evict& evict, unsigned late_victims = kLateForClaim)
      : engine_(engine), evict_(evict), late_victims_left_(late_victims) {}

  // Ends victims until they have given that many blocks, and returns how many they gave.
  BlockCount end_victims(BlockCount blocks);
  // Ends the victims that those claims need. False if no further victim would help, should one be refused.
  bool make_room(std::span<const ClaimRequest> requests);

 private:
  Engine& engine_;
  const Evict& evict_;
  unsigned late_victims_left_;
  unsigned dead_victims_ = 0;
  bool exhausted_ = false;
};

}  // namespace tenure::library
