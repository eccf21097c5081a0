// Max-min fairness: the water level at which parties of different weights fill a capacity.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/config/config.h"
#include "core/protocol/records.h"

namespace tenure::control {

class Weights {
 public:
  Weights() = default;
  explicit Weights(const cluster::Config& config) {
    for (const cluster::HostConfig& host : config.hosts) by_head_[host.head] = host.weight;
  }
  uint32_t of(Head head) const { return by_head_.contains(head) ? by_head_.at(head) : 1; }

 private:
  std::map<Head, uint32_t> by_head_;
};

// Whether one of its workers found no room within the last second, or is waiting.
inline bool wants_more(const HeadRecord& record, DeviceTime now) {
  return record.tenancy.is_live() && record.wanted_at <= now && now - 1s < record.wanted_at;
}

struct Appetite {
  BlockCount most = 0;  // what the party holds, and what it would take besides
  uint32_t weight = 1;
  BlockCount firm = 0;  // what it keeps whatever the level
};

// The highest level, in blocks for each unit of weight, at which the appetites fit `capacity` when each is
// cut off there. So what modest parties leave is shared among the rest. Nothing if they all fit whole.
std::optional<double> fair_level(BlockCount capacity, std::span<const Appetite> appetites);

// The party's index breaks ties, so that rounding wastes nothing.
inline BlockCount share_at(double level, uint32_t weight, size_t index = 0) {
  return static_cast<BlockCount>(level * weight + static_cast<double>(index) / kMaxHeads);
}

}  // namespace tenure::control
