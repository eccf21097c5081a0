#include "daemons/manager/daemon.h"

#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "control/pool/config_watch.h"
#include "control/pool/seeds.h"
#include "control/pool/service_links.h"
#include "control/pool/summary.h"
#include "core/config/held_folder.h"
#include "core/net/side_thread.h"
#include "daemons/manager/manager.h"

namespace tenure::manager {
namespace {

class PolicyFile {
 public:
  PolicyFile(const cluster::Path& cluster, const cluster::Path& folder, uint32_t pool_name)
      : cluster_(cluster),
        held_(cluster, [pool_name](const cluster::Config& found) { return found.pool_name() == pool_name; }),
        file_(folder / "policy.json"),
        foreign_(folder / "policy.of-another-pool.json"),
        policy_{.pool_name = pool_name} {
    // It may be the keys that were another pool's, the last time.
    if (exists(foreign_) && load(foreign_).pool_name == pool_name) std::filesystem::rename(foreign_, file_);
    if (!exists(file_)) return;
    const control::Policy stored = load(file_);
    if (stored.pool_name != 0 && pool_name != 0 && stored.pool_name != pool_name) {
      std::filesystem::rename(file_, foreign_);
      spdlog::warn("{}", problem());
      return;
    }
    const bool unstamped = stored.pool_name == 0;
    policy_.merge(stored);
    has_file_ = true;
    if (unstamped) save(policy_);
  }

  const control::Policy& policy() const { return policy_; }

  void forget_servers() { policy_.servers = {}; }

  // `tenure up` gives /dev/null to a manager whose folder it cannot use.
  bool is_on_a_disk() const { return !is_character_file(file_.parent_path()); }

  bool save(const control::Policy& policy) {
    try {
      // The next manager would not look at the path from which the cluster's folder was moved.
      if (file_.native().starts_with((cluster_ / "").native())) {
        open_file(cluster_ / cluster::kConfigFile, O_PATH);
      }
      held_.check_before_making(file_);
      std::filesystem::create_directories(file_.parent_path());
      replace_file(file_, control::format_policy(policy));
      policy_ = policy;
      has_file_ = true;
      problem_.clear();
      return true;
    } catch (const std::system_error& error) {
      const std::string before = std::exchange(
          problem_,
          fmt::format(
              "it cannot save the policy: {}; make room on its disk, or restart it if its folder has moved",
              error.what()));
      if (problem_ != before) spdlog::error("{}", problem_);
      return false;
    }
  }

  // Writes the file again if it is removed, but not if it has moved along with the cluster's folder. After a
  // failure, only a save shows that the disk is well again.
  void restore() {
    std::error_code unreadable;
    const bool is_due = !problem_.empty() || !exists(file_, unreadable);
    if (has_file_ && is_due && exists(file_.parent_path().parent_path(), unreadable)) save(policy_);
  }

  std::string problem() const {
    if (std::error_code unreadable; !problem_.empty() || !exists(foreign_, unreadable)) return problem_;
    return fmt::format(
        "its disk had another pool's policy, which it ignores; check that the machine has this pool's keys, "
        "and delete {}",
        foreign_.string());
  }

 private:
  static control::Policy load(const cluster::Path& file) {
    try {
      return control::parse_policy(read_file(file));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("cannot use {}: {}. Move it away, and this manager will catch up from the others",
                      file.string(), error.what()));
    }
  }

  const cluster::Path cluster_;
  cluster::HeldFolder held_;
  const cluster::Path file_;
  const cluster::Path foreign_;
  control::Policy policy_;
  bool has_file_ = false;
  std::string problem_;
};

// It only helps to find a mistake, so a manager can do without it.
class ServersFile {
 public:
  ServersFile(const cluster::Path& folder, const cluster::Path& runtime)
      : file_(folder / "servers.json"), runtime_(runtime) {
    try {
      if (!exists(file_)) return;
      saved_ = parse_servers(read_file(file_), runtime_);
      is_of_another_cluster_ = saved_.empty();
    } catch (const std::exception& error) {
      spdlog::warn("ignoring {}: {}", file_.string(), error.what());
    }
  }

  const KnownServers& saved() const { return saved_; }
  bool is_of_another_cluster() const { return is_of_another_cluster_; }

  void save(const KnownServers& servers) {
    try {
      if (servers != saved_) replace_file(file_, format_servers(servers, runtime_));
      saved_ = servers;
    } catch (const std::system_error& error) {
      spdlog::debug("{}", error.what());  // the policy's file reports a bad disk
    }
  }

 private:
  const cluster::Path file_;
  const std::string runtime_;  // a moved folder keeps it, and a copy does not
  KnownServers saved_;
  bool is_of_another_cluster_ = false;
};

// Uses the files on a thread of its own, so that a disk which hangs delays no poll or fence.
class Disk : public ManagerEnvironment {
 public:
  Disk(net::Loop& loop, PolicyFile file, ServersFile servers_file)
      : file_(std::move(file)),
        servers_file_(std::move(servers_file)),
        aside_(loop),
        tending_(tend(loop).in_background()) {
    servers = servers_file_.saved();
  }

  const control::Policy& policy() const { return policy_; }

  Task<bool> save(const control::Policy& policy) override {
    auto work = [this, policy] {
      const bool saved = file_.save(policy);
      return std::pair(saved, file_.problem());
    };
    Task<std::pair<bool, std::string>> saving = aside_.run(std::move(work));
    const std::pair<bool, std::string> outcome = co_await saving;
    if (outcome.first) policy_ = policy;
    problem_ = outcome.second;
    co_return outcome.first;
  }

  std::string problem() const {
    constexpr Duration kHung = 10s;
    return aside_.busy_for() > kHung ? "its disk hangs, so it saves no change of policy; mend its disk"
                                     : problem_;
  }

  bool is_real() const { return is_real_; }
  bool is_busy() const { return aside_.busy_for() > 0s; }

  void report(const std::string& event) override { spdlog::info("{}", event); }

 private:
  Task<> tend(net::Loop& loop) {
    for (;;) {
      co_await sleep(loop, 1s);
      auto work = [this, known = servers] {
        file_.restore();
        servers_file_.save(known);
        return file_.problem();
      };
      Task<std::string> restoring = aside_.run(std::move(work));
      problem_ = co_await restoring;
    }
  }

  PolicyFile file_;
  ServersFile servers_file_;
  control::Policy policy_ = file_.policy();
  std::string problem_ = file_.problem();
  const bool is_real_ = file_.is_on_a_disk();
  net::SideThread aside_;
  Task<> tending_;
};

// A manager and its notices, for one list of devices and managers.
class Running {
 public:
  Running(Runtime& runtime, const cluster::Config& config, unsigned index, const ManagersKey& key, Disk& disk,
          const control::Seeds& seeds, std::optional<control::Policy> caught_up = {})
      : seeds_(seeds),
        options_{index,
                 static_cast<unsigned>(config.managers.size()),
                 key,
                 control::sites_of(config),
                 disk.is_real(),
                 std::move(caught_up)},
        manager_(runtime, options_, disk, disk.policy()),
        services_(runtime, key.credential(static_cast<Head>(index)), options_.devices),
        notices_(services_, control::NoticeSender::When::kAlways, [this, &disk] {
          std::string problem = disk.problem();
          if (problem.empty()) problem = manager_.problem();
          if (problem.empty()) problem = missing_host();
          return problem.empty() ? denied_member() : problem;
        }) {
    follow(config);
  }

  // False if more has changed than weights, and devices added or removed. It must then be made anew.
  bool follow(const cluster::Config& config) {
    const std::vector<control::Site> sites = control::sites_of(config);
    const auto stays = [](const control::Site& was, const control::Site& is) {
      return was.endpoint == is.endpoint && was.blocks == is.blocks && (is.removed || !was.removed);
    };
    if (config.managers.size() != options_.managers ||
        std::ranges::mismatch(options_.devices, sites, stays).in1 != options_.devices.end()) {
      return false;
    }
    config_ = config;
    options_.devices = sites;
    manager_.extend(sites);
    manager_.set_weights(control::Weights(config));
    manager_.seed(seeds_.of_a_manager(config));
    services_.extend(sites);
    notices_.set_config(config.digest());
    return true;
  }

  const Manager& manager() const { return manager_; }

 private:
  // Its metrics drop such a host once it is fenced and swept, as if it had been removed.
  std::string missing_host() const {
    for (const control::Heads& heads : manager_.polls()) {
      const std::optional<Head> head = control::unlisted_host(config_, heads);
      if (!head) continue;
      return fmt::format(
          "its cluster.toml lacks the host with head {}, so no alert would tell of its death; copy the "
          "current file to this manager",
          raw(*head));
    }
    return "";
  }

  std::string denied_member() const {
    for (const cluster::HostConfig& host : config_.hosts) {
      if (!host.ends_membership || !manager_.policy().membership(host.head).admits(host.holder)) continue;
      return fmt::format(
          "its cluster.toml has `share_cache = false` for {}, a member of the shared cache; end that with "
          "`tenure host unshare`, or take the line out of that file",
          host.name);
    }
    return "";
  }

  const control::Seeds& seeds_;
  cluster::Config config_;
  ManagerOptions options_;
  Manager manager_;
  control::ServiceLinks services_;
  control::NoticeSender notices_;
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
  loop.set_attended(false);
  const ManagersKey key = config.managers_key();
  PolicyFile policy_file(config.dir, config.managers[index].state, config.pool_name());
  ServersFile servers_file(config.managers[index].state, config.runtime);
  if (servers_file.is_of_another_cluster()) policy_file.forget_servers();  // a copied folder has its own
  Disk disk(loop, std::move(policy_file), std::move(servers_file));
  const control::Seeds seeds(config.managers[index].state);
  std::optional<Running> running(std::in_place, loop, config, index, key, disk, seeds);
  const auto follow = [&](const cluster::Config& now) {
    if (!running->follow(now))
      running.emplace(loop, now, index, key, disk, seeds, running->manager().caught_up());
  };
  const control::ConfigWatch watch(loop, config, follow);
  // Each new manager takes the last one's place, so the companion's reference stays good.
  const std::shared_ptr<void> beside =
      companion(loop, running->manager(), [&disk] { return disk.problem(); });
  spdlog::info("manager {} of version {} is running", index, TENURE_VERSION);
  loop.run_until_stopped();

  // The disk's thread cannot be interrupted. A save that is cut short leaves the file as it was.
  for (const Instant end = loop.now() + 2s; disk.is_busy() && loop.now() < end;) loop.turn(end);
  if (!disk.is_busy()) return;
  spdlog::warn("its disk hangs; stopping without it");
  // The old pool writes what it has. A shutdown would also take the logger from the threads that still run.
  spdlog::init_thread_pool(1, 1);
  std::_Exit(0);
}

}  // namespace tenure::manager
