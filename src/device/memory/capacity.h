// Keeps a device's grants to the blocks that its budget backs in full. See docs/reference/memory.md.
#pragma once

#include "device/memory/census.h"
#include "device/memory/data.h"
#include "device/memory/summaries.h"

namespace tenure::device {

class CapacityKeeper {
 public:
  CapacityKeeper(Memory& memory, const Lanes& lanes, Census& census, Summaries& summaries, Data& data,
                 uint64_t budget, bool overcommit);

  // Safe from any thread. 0 bytes are no limit.
  void set_budget(uint64_t bytes, bool overcommit);
  // One thread calls it.
  void tend(DeviceTime now);

 private:
  void set_capacity(BlockCount blocks);
  void count_unbacked(DeviceTime now);

  Memory& memory_;
  const Lanes& lanes_;
  Census& census_;
  Summaries& summaries_;
  Data& data_;
  std::atomic<uint64_t> budget_;
  std::atomic<bool> overcommit_;
  uint64_t enforced_;        // on stores
  BlockCount unbacked_ = 0;  // held blocks past the capacity
  DeviceTime next_count_{};
};

}  // namespace tenure::device
