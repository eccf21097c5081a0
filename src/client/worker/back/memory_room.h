// How many more of a worker's blocks one device's memory can back, by one reading. No device refuses a claim
// for memory, so a worker that evicts has to keep to this by itself. It is a pure value.
#pragma once

#include <optional>

#include "core/protocol/records.h"

namespace tenure::worker {

class MemoryRoom {
 public:
  MemoryRoom() = default;
  // The worker then `held` that many blocks there, some of them `reserved` and so unwritten. Its victims
  // may have next to no memory, so it shrinks only if a write has `just_failed`.
  MemoryRoom(const Backing& backing, BlockCount held, BlockCount reserved, bool just_failed);

  // For claims of that size, now that it holds that many. Negative while it should hold fewer, and none
  // unless over half of the budget was used.
  std::optional<int64_t> left(BlockCount held, BlockCount blocks) const;

 private:
  std::optional<int64_t> left_;
  int64_t held_ = 0;
  int64_t least_ = 0;
};

}  // namespace tenure::worker
