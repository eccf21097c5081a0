// The bytes of a transfer that have yet to be sent, or to be sent again.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tenure::worker {

class Unsent {
 public:
  explicit Unsent(uint64_t size) { put_back(0, size); }

  bool empty() const { return stretches_.empty(); }
  // Where the next piece begins.
  uint64_t next() const { return stretches_.front().start; }
  // REQUIRES: `start` is from next().
  void take(uint64_t start, uint64_t length) {
    auto* const stretch = std::ranges::lower_bound(stretches_, start, {}, &Stretch::start);
    stretch->start += length;
    if (stretch->start == stretch->end) stretches_.erase(stretch);
  }
  void put_back(uint64_t start, uint64_t length) {
    if (length == 0) return;
    auto* const after = std::ranges::lower_bound(stretches_, start, {}, &Stretch::start);
    if (after != stretches_.begin() && after[-1].end == start) {
      after[-1].end += length;
    } else {
      stretches_.insert(after, {start, start + length});
    }
  }

 private:
  struct Stretch {
    uint64_t start = 0;
    uint64_t end = 0;
  };

  absl::InlinedVector<Stretch, 1> stretches_;  // in order
};

}  // namespace tenure::worker
