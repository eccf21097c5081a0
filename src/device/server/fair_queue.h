// Decides whose turn it is on a lane, so that every account with work gets an equal share of the lane's time.
//
// This is start-time fair queueing. Each account has a clock that advances by the time spent on it, and the
// account whose clock is furthest behind goes next. One that asks for less than its share is therefore always
// ahead of those that ask for more, however many connections or requests they have waiting.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace tenure::server {

class FairQueue {
 public:
  // One account's clock.
  struct Share {
    Duration used{};
  };

  // The lowest goes first.
  Duration rank(const Share& share) const { return std::max(share.used, front_ - kMostSaved); }

  void charge(Share& share, Duration time) {
    const Duration start = rank(share);
    front_ = std::max(front_, start);
    share.used = start + time;
  }

 private:
  // What an idle account may save up. It covers a burst of small requests.
  static constexpr Duration kMostSaved = 200us;

  Duration front_{};  // the highest clock that has been served
};

}  // namespace tenure::server
