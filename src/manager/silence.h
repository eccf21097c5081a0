// Which hosts have fallen silent. Silence is counted in polls, never on a clock, so that a stall of the
// manager or of the device adds one observation however long it lasts.
#pragma once

#include "control/policy.h"
#include "control/read.h"

namespace tenure::manager {

inline constexpr Duration kPollInterval = 100ms;

class Silence {
 public:
  // Returns the fences that are due. REQUIRES: `poll` was sent a full interval after the last one's reply.
  std::vector<Fence> observe(const control::Heads& poll);

  // After a reconnect: hosts may have been cut off as well.
  void start_over() { heads_.clear(); }

  bool suspects_network() const { return mass_; }

 private:
  struct Watched {
    Tenancy<Incarnation> tenancy;
    uint64_t beat = 0;
    int64_t quiet = 0;  // polls
  };

  std::vector<Watched> heads_;
  bool mass_ = false;
};

}  // namespace tenure::manager
