// Keeps a device's memory from one server to the next although its file has been removed, as by a logout.
#pragma once

#include "core/base/system.h"
#include "core/config/config.h"

namespace tenure::supervisor {

class HeldMemory {
 public:
  // Takes hold of the file that is at the device's path now, if there is one.
  void follow(const cluster::DeviceConfig& device);

  // The descriptor that the next server needs, if the file has gone and the device is still the same.
  std::optional<int> in_place_of(const cluster::DeviceConfig& device) const;

 private:
  Fd file_;
  cluster::DeviceConfig device_;  // as it was when the file was first seen
};

}  // namespace tenure::supervisor
