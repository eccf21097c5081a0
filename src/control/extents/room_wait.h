// An add that has found no room tells the managers, and goes on trying for as long as they are making some.
#pragma once

#include "control/pool/operator.h"
#include "tenure/extent.h"

namespace tenure::extents {

class RoomWait {
 public:
  RoomWait(Runtime& runtime, control::Operator& pool, Head head, Duration patience)
      : runtime_(runtime), pool_(pool), head_(head), end_(runtime.now() + patience) {}

  // After each refusal. True once another try is due.
  Task<bool> await(BlockCount blocks, bool lacked_a_run);
  // So that no more room is made.
  Task<> end();

 private:
  Task<bool> tell(BlockCount blocks);

  Runtime& runtime_;
  control::Operator& pool_;
  const Head head_;
  const Instant end_;
  std::optional<Instant> hoped_at_;
  bool lacks_a_run_ = false;
  std::map<DeviceIndex, DeviceTime> told_;  // until when its want stands there
};

}  // namespace tenure::extents
