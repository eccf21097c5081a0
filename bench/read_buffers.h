// The memory into which one worker reads whole blocks. It has a fixed size, and its lowest part is used
// first, so that the rest costs nothing until a backlog needs it.
#pragma once

#include <vector>

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure::bench {

class ReadBuffers {
 public:
  explicit ReadBuffers(BlockCount blocks);

  bool has_room(BlockCount blocks) const { return find(blocks) < lent_.size(); }
  std::span<std::byte> lend(BlockCount blocks);  // REQUIRES: has_room(blocks)
  void take_back(ByteView buffer);

  uint64_t bytes_ever_used() const { return ever_used_ * kUnitBytes; }

 private:
  // Each buffer begins a line further on than the last. So what an earlier read of the same claim left there
  // is out of place, and a read that brings nothing cannot pass, though nothing is cleared.
  static constexpr size_t kShiftBytes = 64;
  static constexpr size_t kShifts = 1024;
  static constexpr size_t kUnitBytes = kBlockBytes + kShifts * kShiftBytes;

  size_t find(BlockCount blocks) const;

  Mapping memory_;
  std::vector<uint8_t> lent_;  // by unit
  size_t turn_ = 0;
  size_t ever_used_ = 0;
};

}  // namespace tenure::bench
