#include "tools/supervisor/stand_in.h"

#include "core/config/config_file.h"
#include "core/config/keys.h"

namespace tenure::supervisor {

StandIn::Keys StandIn::read_keys(const cluster::Path& folder) {
  Keys keys;
  std::error_code gone;
  for (const cluster::Path& file : std::filesystem::directory_iterator(folder, gone)) {
    try {
      if (file.extension() == ".key") keys[file.filename()] = cluster::read_key(file, "that key");
    } catch (const std::runtime_error&) {  // the daemon that needs it will say why
    }
  }
  return keys;
}

// None is forgotten, since a move may be removing them.
void StandIn::remember(const Keys& keys) {
  for (const auto& [name, key] : keys) keys_[name] = key;
}

const cluster::Path& StandIn::write(cluster::Config config) const {
  config.keys = dir_ / "keys";
  // What a manager saved anywhere but on its own disk would be lost, so it must confirm nothing.
  for (cluster::ManagerConfig& manager : config.managers) manager.state = "/dev/null";
  for (const auto& [name, key] : keys_) cluster::write_key(config.keys / name, key);
  cluster::write_config(dir_, render(config));
  return dir_;
}

cluster::Config StandIn::as_home_of(cluster::Config config) const {
  constexpr uint64_t kLogBytes = 4 << 20;  // on tmpfs it takes room from the pool
  for (cluster::DeviceConfig& device : config.devices) {
    if (!device.log.native().starts_with((config.dir / "").native())) continue;
    device.log = dir_ / device.log.lexically_relative(config.dir);
    device.log_bytes = kLogBytes;
  }
  config.dir = write(config);
  return config;
}

void StandIn::remove() const { remove_all(dir_); }

}  // namespace tenure::supervisor
