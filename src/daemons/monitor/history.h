// What a manager has seen happen, worked out from its polls of the devices' records.
#pragma once

#include <cmath>
#include <deque>

#include "control/pool/policy.h"
#include "control/pool/read.h"
#include "daemons/monitor/metrics.h"

namespace tenure::monitor {

class History {
 public:
  static constexpr size_t kKept = 2048;  // of each kind of event

  struct FenceEvent {
    DeviceIndex device{};
    Head head{};
    FenceCause cause{};
    BlockCount lost = 0;
    DeviceTime at;
    std::optional<DeviceTime> freed_at;
    uint32_t key_floor = 0;  // the head's, when it was last seen before. A rise shows another machine
  };

  // The rejections of one second.
  struct RejectionEvent {
    DeviceIndex device{};
    uint64_t count = 0;
    DeviceTime at;
  };

  // A device came back with other memory.
  struct LossEvent {
    DeviceIndex device{};
    BlockCount lost = 0;  // the blocks in use when it was last seen
    DeviceTime at;
  };

  struct Device {
    std::optional<uint64_t> rejections;  // when it last answered
    uint64_t memory_losses = 0;
    Status status = Status::kBroken;
    std::map<FenceCause, uint64_t> fences;
    Duration longest_wait{};  // since the oldest fence whose blocks are not all free
  };

  void observe(std::span<const control::Heads> polls, const control::Policy& policy = {});

  std::string problem;  // the manager's own, as it stands
  std::vector<Device> devices;
  std::deque<FenceEvent> fences;  // in the order seen
  std::deque<RejectionEvent> rejections;
  std::deque<LossEvent> losses;
  MetricHistogram fence_to_free{
      {{0.01, 0}, {0.03, 0}, {0.1, 0}, {0.3, 0}, {1, 0}, {3, 0}, {10, 0}, {30, 0}, {HUGE_VAL, 0}}};

 private:
  struct SeenHead {
    uint64_t fences = 0;
    DeviceTime fenced_at;
    std::optional<DeviceTime> unswept_since;
    uint32_t key_floor = 0;
  };
  struct SeenDevice {
    DeviceId id{};
    BlockCount in_use = 0;
    uint64_t rejections = 0;
    std::vector<SeenHead> heads;
  };

  void observe_device(DeviceIndex index, const control::Heads& poll);
  void observe_head(DeviceIndex device, Head head, const HeadRecord& record, bool is_news);
  void add_rejections(DeviceIndex device, uint64_t count, DeviceTime now);

  std::vector<SeenDevice> seen_;
};

}  // namespace tenure::monitor
