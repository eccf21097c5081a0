// What each device's present lateness has cost the worker in victims, which give no room until it answers.
// Nobody knows beforehand which claim `evict` will give, so once that is too much it is asked for none.
#pragma once

#include <array>
#include <atomic>

#include "client/worker/device_set.h"

namespace tenure::worker {

// Any thread may charge it, or ask.
class LateToll {
 public:
  // An outage costs this many victims, or this part of the worker's blocks if that is more.
  static constexpr unsigned kVictims = 4;
  static constexpr BlockCount kPart = 32;

  void charge(size_t device, BlockCount blocks) {
    Outage& outage = outages_[device];
    const bool has_blocks = (outage.blocks += blocks) >= most_blocks_;
    if (++outage.victims >= kVictims && has_blocks) spent_ |= uint64_t{1} << device;
  }
  bool is_spent() const { return spent_.load(std::memory_order_relaxed) != 0; }

  // Forgets the outages that are over.
  void review(DeviceSet late, BlockCount held) {
    most_blocks_ = held / kPart;
    for (const size_t device : members(std::exchange(late_, late) & ~late)) {
      outages_[device].blocks = 0;
      outages_[device].victims = 0;
    }
    spent_ &= late.to_ullong();
  }

 private:
  struct Outage {
    std::atomic<BlockCount> blocks = 0;
    std::atomic<unsigned> victims = 0;
  };

  std::atomic<uint64_t> spent_ = 0;  // by device
  std::atomic<BlockCount> most_blocks_ = 0;
  DeviceSet late_;
  std::array<Outage, kMaxDevices> outages_;
};

}  // namespace tenure::worker
