#include "manager/daemon.h"

#include <spdlog/spdlog.h>

#include "control/config_watch.h"
#include "manager/manager.h"
#include "net/loop.h"

namespace tenure::manager {
namespace {

class Disk : public ManagerEnvironment {
 public:
  explicit Disk(const cluster::Path& folder) : file_(folder / "policy.json") {}

  control::Policy load() const {
    if (!std::filesystem::exists(file_)) return {};
    try {
      return control::parse_policy(read_file(file_));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("cannot use {}: {}. Move it away, and this manager will catch up from the devices",
                      file_.string(), error.what()));
    }
  }

  bool save(const control::Policy& policy) override {
    try {
      std::filesystem::create_directories(file_.parent_path());
      replace_file(file_, control::format_policy(policy));
      return true;
    } catch (const std::system_error& error) {
      spdlog::error("cannot save the policy: {}", error.what());
      return false;
    }
  }

  void report(const std::string& event) override { spdlog::info("{}", event); }

 private:
  const cluster::Path file_;
};

}  // namespace

void run_daemon(const cluster::Config& config, unsigned index, const Companion& companion) {
  if (index >= config.managers.size()) {
    throw std::invalid_argument(fmt::format("there is no manager {}: cluster.toml lists {}, counted from 0",
                                            index, config.managers.size()));
  }
  net::block_stop_signals();
  cluster::make_runtime_folder(config);
  net::Loop loop;
  Disk disk(config.managers[index].state);
  const ManagerOptions options{index, static_cast<unsigned>(config.managers.size()), config.managers_key(),
                               control::sites_of(config)};
  Manager manager(loop, options, disk, disk.load());
  const control::ConfigWatch watch(
      loop, config.dir, [&manager](const cluster::Config& now) { manager.extend(control::sites_of(now)); });
  const std::shared_ptr<void> beside = companion(loop, manager);
  spdlog::info("manager {} of version {} is running", index, TENURE_VERSION);
  loop.run_until_stopped();
}

}  // namespace tenure::manager
