#include "bench/histogram.h"

#include <cmath>
#include <numeric>

namespace tenure::bench {
namespace {

double start_ns(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> Histogram::kStepBits, 1) - 1;
  return static_cast<double>((bucket - (shift << Histogram::kStepBits)) << (shift + Histogram::kUnitBits));
}

}  // namespace

Histogram& Histogram::operator+=(const Histogram& other) {
  for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
    counts[bucket] += std::min(other.counts[bucket], UINT32_MAX - counts[bucket]);
  }
  max_ns = std::max(max_ns, other.max_ns);
  return *this;
}

uint64_t Histogram::count() const { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }

double Histogram::share_within(Duration latency) const {
  double within = 0;
  for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (start_ns(bucket + 1) <= static_cast<double>(latency.count())) within += counts[bucket];
  }
  return count() == 0 ? 1 : within / static_cast<double>(count());
}

double Histogram::quantile_us(double share) const {
  double rank = std::max(1.0, std::ceil(share * static_cast<double>(count())));
  for (size_t bucket = 0; bucket < kBuckets; rank -= counts[bucket++]) {
    if (rank > counts[bucket]) continue;
    const double ns = std::lerp(start_ns(bucket), start_ns(bucket + 1), rank / counts[bucket]);
    return std::min(ns, static_cast<double>(max_ns)) / 1e3;
  }
  return 0;
}

}  // namespace tenure::bench
