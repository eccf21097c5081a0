// Blocks that a worker has seen free and has marked. It holds none of them: anyone may claim one first, and
// the worker's CAS then misses.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/worker/back/free_space.h"

namespace tenure::worker {

// For contiguous claims, each batch is one run.
using Batches = std::vector<std::vector<FreeBlock>>;

class Candidates {
 public:
  Candidates(DeviceSession& session, const FreeSpace& space, bool runs)
      : session_(session), space_(space), runs_(runs) {}

  // They are candidates at once. The future says when those whose marks went to another have been dropped.
  Future<bool> add(const Batches& batches, Duration life);
  void drop_lapsing(Instant by);
  void clear() { drop_lapsing(Instant::max()); }

  BlockCount size() const { return size_; }
  // Whether a claim of that size would find its blocks, and none of those here lapses by then.
  bool lasts(BlockCount blocks, Instant until) const;
  // Appends that many to `out` and makes them mine, or leaves `out` as it was.
  bool take(BlockCount blocks, Instant now, Entries& out);

 private:
  struct Batch {
    Entries entries;  // taken from the back
    Instant until;
  };
  void drop_if(absl::FunctionRef<bool(const TableEntry&)> lost);

  DeviceSession& session_;
  const FreeSpace& space_;
  const bool runs_;
  std::deque<Batch, Recycling<Batch>> batches_;  // the first to lapse come first
  BlockCount size_ = 0;
};

}  // namespace tenure::worker
