// Some of a pool's devices, and the one way to walk over them.
#pragma once

#include <bit>
#include <bitset>
#include <iterator>
#include <utility>

#include "core/base/units.h"

namespace tenure::worker {

using DeviceSet = std::bitset<kMaxDevices>;

// Both the range and its iterator: `for (const size_t device : members(router.usable()))`.
struct Members {
  using value_type = size_t;          // NOLINT(readability-identifier-naming)
  using difference_type = ptrdiff_t;  // NOLINT(readability-identifier-naming)

  Members begin() const { return *this; }
  static Members end() { return {}; }
  size_t operator*() const { return std::countr_zero(bits); }
  Members& operator++() {
    bits &= bits - 1;
    return *this;
  }
  Members operator++(int) { return {std::exchange(bits, bits & (bits - 1))}; }
  bool operator==(const Members&) const = default;

  uint64_t bits = 0;
};

inline Members members(DeviceSet devices) { return {devices.to_ulong()}; }

}  // namespace tenure::worker
