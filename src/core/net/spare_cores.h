// How many threads a loop's links should use. A thread that must share its core only adds switches, so there
// are fewer when they lose their cores, and then more again by degrees.
#pragma once

#include <algorithm>
#include <atomic>

#include "core/base/units.h"

namespace tenure::net {

class SpareCores {
 public:
  explicit SpareCores(unsigned cores) : most_(std::min(cores - 1, kMost)) {}

  // From any thread: it wanted a core for so long, and had one for so long.
  void note(Duration awake, Duration ran) {
    awake_ += awake.count();
    ran_ += ran.count();
  }

  unsigned count(Instant now) {
    for (; withheld_ > 0 && now >= changed_at_ + kRecovery; changed_at_ += kRecovery) --withheld_;
    if (Duration(awake_) >= kSample && 3 * ran_.exchange(0) < 2 * awake_.exchange(0)) {
      withheld_ = std::min(withheld_ + 1, most_);
      changed_at_ = now;
    }
    return most_ - withheld_;
  }

 private:
  static constexpr unsigned kMost = 4;
  static constexpr Duration kSample = 30ms;
  static constexpr Duration kRecovery = 500ms;

  const unsigned most_;
  unsigned withheld_ = 0;
  Instant changed_at_;
  std::atomic<Duration::rep> awake_ = 0;
  std::atomic<Duration::rep> ran_ = 0;
};

}  // namespace tenure::net
