#include "daemons/manager/daemon.h"

#include <spdlog/spdlog.h>

#include "control/pool/config_watch.h"
#include "control/pool/service_links.h"
#include "core/net/loop.h"
#include "daemons/manager/manager.h"

namespace tenure::manager {
namespace {

class Disk : public ManagerEnvironment {
 public:
  explicit Disk(const cluster::Path& folder) : file_(folder / "policy.json") {}

  control::Policy load() {
    if (!std::filesystem::exists(file_)) return {};
    try {
      return saved_.emplace(control::parse_policy(read_file(file_)));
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
      saved_ = policy;
      problem_.clear();
      return true;
    } catch (const std::system_error& error) {
      const std::string before = std::exchange(
          problem_,
          fmt::format("it cannot save the policy: {}; make room on its disk, or mend it", error.what()));
      if (problem_ != before) spdlog::error("{}", problem_);
      return false;
    }
  }

  // Writes the file again if it is removed.
  Task<> keep(Runtime& runtime) {
    for (;;) {
      co_await sleep(runtime, 1s);
      if (std::error_code unreadable; saved_ && !exists(file_, unreadable)) save(control::Policy(*saved_));
    }
  }

  const std::string& problem() const { return problem_; }

  void report(const std::string& event) override { spdlog::info("{}", event); }

 private:
  const cluster::Path file_;
  std::optional<control::Policy> saved_;
  std::string problem_;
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
  const Task<> keeping = disk.keep(loop).in_background();
  const auto problem = [&disk] { return disk.problem(); };
  control::ServiceLinks services(
      loop, {{.head = static_cast<Head>(index), .role = Role::kManager}, options.key}, options.devices);
  control::NoticeSender notices(services, control::NoticeSender::When::kAlways, problem);
  const control::ConfigWatch watch(loop, config.dir, [&](const cluster::Config& now) {
    manager.extend(control::sites_of(now));
    manager.set_weights(control::Weights(now));
    services.extend(control::sites_of(now));
  });
  const std::shared_ptr<void> beside = companion(loop, manager, problem);
  spdlog::info("manager {} of version {} is running", index, TENURE_VERSION);
  loop.run_until_stopped();
}

}  // namespace tenure::manager
