// One call's dealings with its `evict`, which runs on the caller's thread and outside every lock.
#pragma once

#include "client/library/engine.h"
#include "client/worker/evicting/victims.h"

namespace tenure::library {

class Eviction {
 public:
  Eviction(Engine& engine, const Evict& evict, worker::Victims& victims, Instant deadline = Instant::max())
      : engine_(engine), evict_(evict), victims_(victims), deadline_(deadline) {}

  // Ends victims until they may have given that many blocks, or no more may end. A debt is the whole
  // worker's, so beyond `own` blocks, other threads' victims count too: those since Engine::evicted() was
  // `before`.
  void end_victims(BlockCount blocks, BlockCount before, BlockCount own = 0);

 private:
  Engine& engine_;
  const Evict& evict_;
  worker::Victims& victims_;
  const Instant deadline_;
};

}  // namespace tenure::library
