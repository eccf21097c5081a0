// Seeded chance that is the same with every standard library, and cheap to restart anywhere (SplitMix64).
#pragma once

#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

namespace tenure::bench {

// Each use of a workload's seed has a stream of its own, so that none disturbs another.
enum class Stream : uint8_t { kArrivals, kChoices, kSwing, kRanks, kFaults, kTrace, kStamps };

class Random {
 public:
  explicit Random(uint64_t state = 0) : state_(state) {}
  Random(uint64_t seed, Stream stream, uint64_t first = 0, uint64_t second = 0)
      : state_(mix(mix(mix(mix(seed) + static_cast<uint64_t>(stream)) + first) + second)) {}

  static uint64_t mix(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // in [0, 1)
  uint32_t below(uint64_t limit) { return (next() >> 32) * limit >> 32; }
  uint32_t between(uint32_t low, uint32_t high) { return low + below(high - low + 1); }
  bool chance(double share) { return unit() < share; }
  double exponential() { return -std::log(1 - unit()); }

  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }

 private:
  uint64_t state_;
};

}  // namespace tenure::bench
