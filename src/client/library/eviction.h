// One call's dealings with its `evict`, which runs on the caller's thread and outside every lock.
#pragma once

#include "client/library/engine.h"

namespace tenure::library {

class Eviction {
 public:
  Eviction(Engine& engine, const Evict& evict) : engine_(engine), evict_(evict) {}

  // Ends victims until they have given that many blocks, and returns how many they gave.
  BlockCount end_victims(BlockCount blocks);
  // Ends the victims that those claims need. False if no further victim would help, should one be refused.
  bool make_room(std::span<const ClaimRequest> requests);

 private:
  Engine& engine_;
  const Evict& evict_;
  unsigned late_victims_ = 0;
  unsigned dead_victims_ = 0;
  bool exhausted_ = false;
};

}  // namespace tenure::library
