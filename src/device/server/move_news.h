// A server that was forced out may be out of every manager's reach, and yet serve hosts. So devices seal what
// they know of moves, and agents carry that between them. See MoveNews in core/protocol/service.h.
#pragma once

#include "core/protocol/service.h"
#include "device/memory/device.h"

namespace tenure::server {

class MoveNewsDesk {
 public:
  MoveNewsDesk(device::Device& device, DeviceIndex index, const Key& root,
               const std::optional<Key>& next_root)
      : device_(device), index_(index), roots_{root, next_root.value_or(root)} {}

  // Stops serving, and fences its hosts, if `brought` shows that another server has taken its place.
  // Returns what it knows of each device that has been moved.
  std::vector<MoveNews> exchange(device::Lane lane, ByteView brought, DeviceTime now);

 private:
  device::Device& device_;
  const DeviceIndex index_;
  const std::array<Key, 2> roots_;
};

// Keeps such news of the server itself beside its log. Without it, managers that have lost their disks and
// have its address could found a second pool on it after a reboot. The seal tells another pool's file.
class DisplacementFile {
 public:
  DisplacementFile(const std::filesystem::path& folder, DeviceIndex index, const Key& root,
                   const std::optional<Key>& next_root, std::function<void()> check_folder);

  device::Displacement kept() const { return kept_; }
  // Call it often, from a thread that may wait for the disk.
  void keep(device::Displacement displacement, DeviceTime now);

 private:
  const std::filesystem::path path_;
  const DeviceIndex index_;
  const Key newest_root_;
  const std::function<void()> check_folder_;
  device::Displacement kept_;
  DeviceTime next_try_{};
};

}  // namespace tenure::server
