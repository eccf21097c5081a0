// Keeps in the index how far each device's clock is ahead of this machine's. See Index::note_time.
#pragma once

#include <map>

#include "client/cache/index.h"

namespace tenure::cache {

class ClockWatch {
 public:
  explicit ClockWatch(const Index& index) : index_(index) {}

  // The device has said `heard` in its answer to a request that left no sooner than `asked_at`.
  void note(size_t device, Era era, Instant asked_at, DeviceTime heard);

 private:
  struct Reading {
    Era era{};
    Duration lead{};
    Instant taken_at{};
  };

  const Index& index_;
  std::map<size_t, Reading> last_;  // by device
};

}  // namespace tenure::cache
