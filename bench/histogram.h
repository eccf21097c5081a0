// Latencies in buckets that are at most 3% wide. Plain data, so that it can lie in shared memory.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "core/base/units.h"

namespace tenure::bench {

struct Histogram {
  static constexpr unsigned kUnitBits = 3;                           // the narrowest bucket is 8 ns
  static constexpr unsigned kStepBits = 5;                           // 32 buckets for each doubling
  static constexpr size_t kBuckets = (33 - kStepBits) << kStepBits;  // up to 34 s

  void add(Duration latency) {
    const int64_t ns = std::max<int64_t>(latency.count(), 0);
    const auto units = static_cast<uint32_t>(std::min<int64_t>(ns >> kUnitBits, UINT32_MAX));
    const unsigned shift = std::bit_width(units >> (kStepBits + 1));
    ++counts[(shift << kStepBits) + (units >> shift)];
    max_ns = std::max(max_ns, ns);
  }

  Histogram& operator+=(const Histogram& other);
  uint64_t count() const;
  // In microseconds, interpolated within its bucket; 0 if there is nothing.
  double quantile_us(double share) const;
  // Of the buckets that end by then; 1 if there is nothing.
  double share_within(Duration latency) const;

  std::array<uint32_t, kBuckets> counts{};
  int64_t max_ns = 0;
};

}  // namespace tenure::bench
