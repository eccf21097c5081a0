// How many bytes of long transfers keep a path busy: up to four times what it holds, since several
// threads feed it unevenly. More would only queue.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace tenure::worker {

class DelayWindow {
 public:
  uint64_t bytes() const { return bytes_; }

  // A piece of `size` bytes took that long. While others wait for room, each round trip doubles the window or
  // halves it.
  void note(Duration round_trip, uint64_t size, bool others_wait) {
    quickest_ = std::min(quickest_, round_trip);
    if (!others_wait) return;
    bytes_ = std::clamp(round_trip < 4 * quickest_ ? bytes_ + size : bytes_ - size / 2, kLeast, kMost);
  }

 private:
  static constexpr uint64_t kLeast = 2 << 20;
  static constexpr uint64_t kMost = 64 << 20;

  uint64_t bytes_ = kLeast;
  Duration quickest_ = Duration::max();
};

}  // namespace tenure::worker
