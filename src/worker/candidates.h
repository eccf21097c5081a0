// Blocks that a worker has seen free and has marked. It holds none of them: anyone may claim one first, and
// the worker's CAS then misses.
#pragma once

#include <deque>

#include "worker/port.h"

namespace tenure::worker {

class Candidates {
 public:
  // For contiguous claims, each batch is one run.
  Candidates(Port& port, bool runs) : port_(port), runs_(runs) {}

  void add(Entries batch, Instant until);
  void clear() { drop_lapsing(Instant::max()); }
  void drop_lapsing(Instant by);
  // Drops those in the groups whose marks another worker has won. REQUIRES: `groups` is sorted.
  void drop_groups(std::span<const uint32_t> groups);

  BlockCount size() const { return size_; }
  // Whether a claim of that size would find its blocks, and none of those here lapses by then.
  bool lasts(BlockCount blocks, Instant until) const;
  // Appends that many to `out` and makes them mine, or does nothing.
  bool take(BlockCount blocks, Instant now, Entries& out);

 private:
  struct Batch {
    Entries entries;  // taken from the back
    Instant until;
  };

  Port& port_;
  const bool runs_;
  std::deque<Batch, Recycling<Batch>> batches_;  // the first to lapse come first
  BlockCount size_ = 0;
};

}  // namespace tenure::worker
