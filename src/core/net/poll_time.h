// How long to poll for a large transfer's next bytes. A thread that has to be woken holds up the whole
// transfer, but polling for a device that has a queue only burns a core. So the last wait that a brief poll
// would have missed decides. See journal/near-the-limit.md.
#pragma once

#include "core/base/units.h"

namespace tenure::net {

class PollTime {
 public:
  explicit PollTime(Duration brief) : brief_(brief) {}

  Duration get() const { return long_pays_ ? kLong : brief_; }
  void note_wait(Duration waited) {
    if (waited > brief_) long_pays_ = waited <= kLong;
  }

 private:
  static constexpr Duration kLong = 400us;

  const Duration brief_;
  bool long_pays_ = false;
};

}  // namespace tenure::net
