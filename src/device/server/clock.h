// The clock of the device that this process serves.
#pragma once

#include "device/log/writer.h"
#include "device/memory/device.h"

namespace tenure::server {

DeviceTime device_now();

// Sets device_now() to carry on from the last server's clock, as its memory or else its log has it.
log::DeviceClock resume_clock(const device::KeptClock& memory, const std::optional<log::LastWriter>& log);

}  // namespace tenure::server
