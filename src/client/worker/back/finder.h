// Finds free blocks in a device's summaries. Each search ends with nothing if `FreeSpace::look` does.
//
// Small claims keep to the lowest free blocks, and all others to those above, so that long stretches stay
// free. Within its part each search starts at random, so that workers seldom see the same blocks.
#pragma once

#include "client/worker/back/candidates.h"

namespace tenure::worker {

// Each search that finds too little is followed by a wider one.
enum class Reach : uint8_t { kUsual, kWider, kMarkedToo, kAskedToo };

class Finder {
 public:
  Finder(DeviceSession& session, FreeSpace& space) : session_(session), space_(space) {}

  // One batch, of up to `count` blocks.
  Task<std::optional<Batches>> scattered(BlockCount count, bool small, Reach reach);
  // A batch for each run that it can place. A run may come longer, up to its `most`.
  struct RunLength {
    BlockCount least;
    BlockCount most;
  };
  Task<std::optional<Batches>> runs(std::vector<RunLength> lengths, Reach reach);
  // Another worker took a run that this one had found.
  void note_lost_race();
  bool is_racing() const { return session_.runtime().now() < racing_until_; }

  // The worker has been asked to give these back, so until then only the widest search finds them.
  void avoid(std::span<const PoolBlock> blocks, Instant until);
  bool avoids(Block first, uint32_t blocks = 1) const;
  Reach widest() const {
    return session_.runtime().now() < avoided_until_ ? Reach::kAskedToo : Reach::kMarkedToo;
  }

 private:
  uint64_t random_to(uint64_t most) const { return session_.runtime().random() % (most + 1); }

  DeviceSession& session_;
  FreeSpace& space_;
  Segment above_small_{};
  uint64_t spread_ = 1;  // how many times the usual number of places a run is chosen from, while racing
  Instant racing_until_ = Instant::min();
  std::set<Block> avoided_;
  Instant avoided_until_ = Instant::min();
};

}  // namespace tenure::worker
