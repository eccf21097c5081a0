// Blocks of one kind that a worker believes to be free. It holds none of them: anyone may claim one first,
// and the worker's CAS then misses.
#pragma once

#include "client/worker/device_session.h"
#include "control/offers/finder.h"

namespace tenure::worker {

class Candidates {
 public:
  enum class Origin : uint8_t { kFreed, kSeen, kMarked };
  struct Batch {
    offers::Piece blocks;  // taken from the back
    Instant until;
    Origin origin;
  };

  Candidates(DeviceSession& session, bool runs) : session_(session), runs_(runs) {}

  // What was freed last is taken first, and after that what was seen first.
  void add(Batch batch);
  void drop_if(absl::FunctionRef<bool(const Batch&)> stale) { std::erase_if(batches_, stale); }
  // Sends marks for the blocks that are only seen. They then last for `life`, unless another marks them
  // first.
  void mark(DeviceTime now, Duration life);

  // How many of them claims of that size could still use at that time.
  BlockCount usable(BlockCount blocks, Instant when, Origin up_to = Origin::kMarked) const;
  // Appends that many to `out` and makes them mine, or leaves `out` as it was.
  bool take(BlockCount blocks, Instant now, Entries& out);

 private:
  DeviceSession& session_;
  const bool runs_;
  std::vector<Batch> batches_;
};

}  // namespace tenure::worker
