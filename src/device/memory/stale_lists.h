// The lists of blocks that await a sweep: see StaleBlock in core/protocol/summaries.h.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

class StaleLists {
 public:
  StaleLists(const Memory& memory, std::function<bool(Segment)> is_in_use)
      : memory_(memory), is_in_use_(std::move(is_in_use)) {}

  // Appends up to `entries`, from where the last call on any lane left off.
  void list(Stale kind, Answer& out, size_t entries, DeviceTime now);

 private:
  bool is_stale(Stale kind, Owner owner, DeviceTime now) const;

  const Memory& memory_;
  const std::function<bool(Segment)> is_in_use_;
  std::array<std::atomic<uint64_t>, 2> segments_taken_{};  // by Stale
};

}  // namespace tenure::device
