// Where a reader finds a device's log.
#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "core/base/units.h"

namespace tenure::log {

// The log of a running device on another machine. Each call throws std::runtime_error if it cannot be
// reached.
class RemoteFile {
 public:
  virtual ~RemoteFile() = default;
  // Bytes that the file lacks read as zeros.
  virtual void read(uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual uint64_t size() = 0;
  virtual DeviceTime device_now() = 0;
};

struct Place {
  // NOLINTNEXTLINE(google-explicit-constructor): a folder is the usual place.
  Place(std::filesystem::path folder, std::shared_ptr<RemoteFile> remote = {})
      : folder(std::move(folder)), remote(std::move(remote)) {}

  std::filesystem::path folder;  // with `remote`, only a name for messages
  std::shared_ptr<RemoteFile> remote;
};

}  // namespace tenure::log
