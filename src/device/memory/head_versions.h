// Finds which heads' records have changed. It compares them with a copy when a manager asks, so a claim or a
// beat pays nothing for it.
#pragma once

#include <vector>

#include "core/base/mutex.h"
#include "core/protocol/changes.h"
#include "device/memory/control_area.h"

namespace tenure::device {

class HeadVersions {
 public:
  HeadVersions(const Layout& layout, ControlArea& control) : layout_(layout), control_(control) {}

  Status list(const Call& call, HeadsVersion since, Answer& answer);

 private:
  struct Known {
    HeadRecord record{};
    HeadsVersion changed{};
  };

  const Layout& layout_;
  ControlArea& control_;
  Mutex mutex_;
  HeadsVersion version_ ABSL_GUARDED_BY(mutex_){};
  std::vector<Known> known_ ABSL_GUARDED_BY(mutex_);
  std::vector<HeadRecord> fresh_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::device
