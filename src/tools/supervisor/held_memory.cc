#include "tools/supervisor/held_memory.h"

#include <fcntl.h>

namespace tenure::supervisor {

void HeldMemory::follow(const cluster::DeviceConfig& device) {
  Fd named(open(device.memory.c_str(), O_PATH | O_CLOEXEC));
  std::error_code none_held;
  if (!named || equivalent(path_of(named.get()), path_of(file_.get()), none_held)) return;
  file_ = std::move(named);
  device_ = device;
}

std::optional<int> HeldMemory::in_place_of(const cluster::DeviceConfig& device) const {
  const bool same = device.memory == device_.memory && device.first_block == device_.first_block &&
                    device.blocks == device_.blocks;
  return same && !exists(device.memory) ? std::optional(file_.get()) : std::nullopt;
}

}  // namespace tenure::supervisor
