// Max-min fairness: what a host's fair share of the pool is.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/config/config.h"
#include "core/protocol/fairness.h"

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

// Whether one of its workers was refused within the last second, or is waiting.
inline bool wants_more(const HeadRecord& record, DeviceTime now) {
  return record.tenancy.is_live() && record.wanted_at <= now && now - DatedCount::kLasts < record.wanted_at;
}

struct Appetite {
  BlockCount most = 0;  // what the host holds, or if it wants more, its quota or the whole pool
  uint32_t weight = 1;
};

// The blocks for each unit of weight at which the appetites, each cut off there, fill `capacity`. So what
// modest hosts leave is shared among the rest. Nothing if all of them fit.
std::optional<double> fair_level(BlockCount capacity, std::span<const Appetite> appetites);

inline BlockCount share_at(double level, uint32_t weight) { return static_cast<BlockCount>(level * weight); }

}  // namespace tenure::control
