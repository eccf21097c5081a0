// Keeps a device's log on disk, in space that is preallocated and reused.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "device/log/clock.h"
#include "device/log/record.h"

namespace tenure::log {

class FileSink : public Sink {
 public:
  // Whether its file was removed or spoilt, and no new one can be made. Any thread may ask.
  virtual bool is_unreadable() const = 0;
};

// Carries on the log in `folder`, or starts one. `bytes` of 0 picks a size to suit the device.
// `check_folder` is called before a log is begun there, and forbids that by throwing std::system_error.
std::unique_ptr<FileSink> open_writer(
    const std::filesystem::path& folder, const DeviceInfo& device, uint64_t bytes,
    DeviceClock clock = DeviceClock::behind_wall(), std::function<void()> check_folder = [] {});

// Where the device that last wrote a log left off.
struct LastWriter {
  DeviceTime through{};
  bool this_boot = false;
  DeviceClock clock;  // carries on from that device's, in this boot's terms
};
// None if `folder` has no readable log of a device in that place in the pool.
std::optional<LastWriter> last_writer(const std::filesystem::path& folder, PoolBlock first_block,
                                      BlockCount blocks);

// The folders of the earlier logs that a writer in `folder` could not carry on.
std::vector<std::string> logs_set_aside(const std::filesystem::path& folder);

}  // namespace tenure::log
