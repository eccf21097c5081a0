// The bytes of a transfer that have yet to be sent, or to be sent again.
//
// Each stripe works through a stretch of its own, since the device serves a block to one access at a time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tenure::worker {

class Unsent {
 public:
  explicit Unsent(uint64_t size) { put_back(0, size); }

  bool empty() const { return stretches_.empty(); }
  // Where that stripe's next piece begins. With no stretch of its own it takes one that has no stripe, or
  // half of the longest. `end_of_piece` says where the piece around a byte ends.
  uint64_t next(size_t stripe, const auto& end_of_piece) {
    auto* own = std::ranges::find(stretches_, stripe, &Stretch::stripe);
    if (own == stretches_.end()) own = std::ranges::find(stretches_, kNoStripe, &Stretch::stripe);
    if (own == stretches_.end()) {
      own = std::ranges::max_element(stretches_, {}, &Stretch::size);
      const uint64_t middle = end_of_piece(own->start + (own->size() - 1) / 2);
      if (middle < own->end) own = stretches_.insert(own + 1, {middle, std::exchange(own->end, middle)});
    }
    own->stripe = stripe;
    return own->start;
  }
  // REQUIRES: `start` is from next().
  void take(uint64_t start, uint64_t length) {
    auto* const stretch = std::ranges::lower_bound(stretches_, start, {}, &Stretch::start);
    stretch->start += length;
    if (stretch->start == stretch->end) stretches_.erase(stretch);
  }
  void put_back(uint64_t start, uint64_t length) {
    if (length == 0) return;
    for (Stretch& stretch : stretches_) stretch.stripe = kNoStripe;
    auto* const after = std::ranges::lower_bound(stretches_, start, {}, &Stretch::start);
    if (after != stretches_.begin() && after[-1].end == start) {
      after[-1].end += length;
    } else {
      stretches_.insert(after, {start, start + length});
    }
  }

 private:
  static constexpr size_t kNoStripe = SIZE_MAX;

  struct Stretch {
    uint64_t start = 0;
    uint64_t end = 0;
    size_t stripe = kNoStripe;

    uint64_t size() const { return end - start; }
  };

  absl::InlinedVector<Stretch, 1> stretches_;  // in order
};

}  // namespace tenure::worker
