// Tells a daemon when cluster.toml has changed, as when a device or a host is added.
#pragma once

#include <spdlog/spdlog.h>

#include "core/config/config.h"
#include "core/runtime/every.h"

namespace tenure::control {

class ConfigWatch {
 public:
  ConfigWatch(Runtime& runtime, cluster::Path dir, std::function<void(const cluster::Config&)> changed)
      : dir_(std::move(dir)),
        changed_(std::move(changed)),
        looking_(every(runtime, 500ms, [this] { look(); })) {}

 private:
  // The first look always loads, since the file may have changed while the daemon was starting.
  void look() {
    std::error_code missing;
    const auto written = std::filesystem::last_write_time(dir_ / cluster::kConfigFile, missing);
    if (std::exchange(written_, written) == written) return;
    try {
      changed_(cluster::load_config(dir_));
    } catch (const std::exception& error) {
      spdlog::warn("keeping the configuration as it was: {}", error.what());
    }
  }

  const cluster::Path dir_;
  const std::function<void(const cluster::Config&)> changed_;
  std::optional<std::filesystem::file_time_type> written_;
  Task<> looking_;
};

}  // namespace tenure::control
