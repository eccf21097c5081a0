// Counts each head's bytes. Every lane has counts of its own, so an access shares no cache line for this.
#pragma once

#include "core/protocol/traffic.h"
#include "device/memory/device.h"
#include "device/memory/sync.h"

namespace tenure::device {

class TrafficMeter {
 public:
  void add(Lane lane, Head head, Flow flow, uint64_t bytes) {
    std::atomic<uint64_t>& count = lanes_[raw(lane)][raw(head)][raw(flow)];
    count.store(count.load(std::memory_order_relaxed) + bytes, std::memory_order_relaxed);
  }

  // Safe from any thread.
  TrafficByHead totals() const {
    TrafficByHead totals;
    for (unsigned lane = 0; lane < kMaxLanes; ++lane) {
      for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
        for (size_t flow = 0; flow < kFlowNames.size(); ++flow) {
          const uint64_t bytes = lanes_[lane][raw(head)][flow].load(std::memory_order_relaxed);
          if (bytes > 0) totals[head][flow] += bytes;
        }
      }
    }
    return totals;
  }

 private:
  using Counts = std::array<std::atomic<uint64_t>, kFlowNames.size()>;
  SparseArray<std::array<Counts, kMaxHeads>> lanes_{kMaxLanes};
};

}  // namespace tenure::device
