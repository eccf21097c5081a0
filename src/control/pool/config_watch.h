// Tells a daemon when cluster.toml has changed, as when a device or a host is added.
#pragma once

#include <spdlog/spdlog.h>

#include "core/config/config.h"
#include "core/config/config_file.h"
#include "core/net/side_thread.h"

namespace tenure::control {

class ConfigWatch {
 public:
  ConfigWatch(net::Loop& loop, cluster::Config config, std::function<void(const cluster::Config&)> changed)
      : dir_(config.dir),
        changed_(std::move(changed)),
        last_(std::move(config)),
        disk_(loop),
        looking_(look(loop).in_background()) {}

 private:
  Task<> look(net::Loop& loop) {
    for (;;) {
      co_await sleep(loop, 500ms);
      Task<std::optional<cluster::Config>> reading = disk_.run([this] { return read_if_changed(); });
      const std::optional<cluster::Config> config = co_await reading;
      try {
        if (config) changed_(*config);
      } catch (const std::exception& error) {
        warn(error.what());
      }
    }
  }

  // The first look always loads, since the file may have changed while the daemon was starting.
  std::optional<cluster::Config> read_if_changed() {
    try {
      std::string text = read_file(dir_ / cluster::kConfigFile);
      std::optional<cluster::Config> config;
      if (text != text_) {
        config = cluster::parse_config(dir_, text);
        check_edit(last_, *config);
        last_ = *config;
      }
      text_ = std::move(text);
      failure_.clear();
      return config;
    } catch (const std::exception& error) {
      if (std::exchange(failure_, error.what()) != error.what()) warn(failure_);
      return std::nullopt;
    }
  }

  static void warn(const std::string& why) { spdlog::warn("keeping the configuration as it was: {}", why); }

  const cluster::Path dir_;
  const std::function<void(const cluster::Config&)> changed_;
  cluster::Config last_;  // these three are the side thread's while it reads
  std::optional<std::string> text_;
  std::string failure_;
  net::SideThread disk_;
  Task<> looking_;
};

}  // namespace tenure::control
