// Follows each device's log while the run goes on, so that none of it is trimmed before it was audited.
#pragma once

#include <list>
#include <thread>

#include "bench/results.h"
#include "tools/audit/audit.h"

namespace tenure::bench {

class Auditor {
 public:
  // Nothing, if that device's log is being followed. REQUIRES: the device has opened its log.
  void follow(DeviceIndex device, const std::filesystem::path& folder);
  // Waits until it has read all that is there. The log may then be removed.
  void finish(DeviceIndex device);
  // Finishes them all.
  void conclude(Results& results);

 private:
  struct Follower {
    DeviceIndex device{};
    audit::Report report;
    std::string error;
    std::jthread thread;
  };

  std::list<Follower> followers_;
};

}  // namespace tenure::bench
