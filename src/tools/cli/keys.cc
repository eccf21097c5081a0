// `tenure keys rotate`: replaces every key of a running pool. Daemons take up new keys when they restart.
#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "control/pool/reports.h"
#include "core/config/deployment.h"
#include "core/config/key_rotation.h"
#include "core/config/pids.h"
#include "tools/cli/change.h"
#include "tools/cli/command.h"

namespace tenure::cli {
namespace {

using cluster::Config;
using cluster::DaemonId;
using cluster::KeyRotation;
using cluster::Kind;
using Stage = KeyRotation::Stage;
using Daemons = std::set<DaemonId>;

constexpr Duration kRestartPatience = 90s;  // an agent may serve on for 60 s after it is told to stop
constexpr Duration kLookAgain = 100ms;

// The pool as it answers to the keys of one root.
struct PoolUnderRoot {
  PoolUnderRoot(const Config& config, const Key& root) {
    net::Loop loop;
    control::PoolView view(loop, config, managers_key(root));
    status = loop.run(view.pool.status());
    reports = loop.run(control::read_reports(view.services));
  }

  bool is_attached(Head head) const {
    return std::ranges::any_of(status.devices, [head](const control::DeviceStatus& device) {
      return device.heads.of(head).tenancy.is_live();
    });
  }

  control::PoolStatus status;
  std::vector<control::DeviceReport> reports;
};

void require_whole(const Config& config, const control::PoolStatus& status) {
  if (status.policy.pool.fits(config.devices.size())) return;
  throw std::runtime_error("the pool has more devices than cluster.toml lists; bring it up to date");
}

// The hosts and managers that are at work on that device, and would be shut out without the old root.
void add_users_of_old_keys(const control::Heads& heads, const control::DeviceReport& report, size_t managers,
                           Daemons& behind) {
  for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
    if (heads.of(head).tenancy.is_live() && !report.on_next_key.contains({Role::kAgent, head})) {
      behind.insert({Kind::kAgent, raw(head)});
    }
  }
  // A device that has only just started cannot yet tell that a manager is down.
  for (Head index{}; raw(index) < managers; index = index + 1) {
    const std::optional<Duration> silence = control::last_heard({&report, 1}, Role::kManager, index).silence;
    if (silence < control::kStalledAfter && !report.on_next_key.contains({Role::kManager, index})) {
      behind.insert({Kind::kManager, raw(index)});
    }
  }
}

// The daemons that have not yet taken up the files of this stage.
Daemons find_behind(const Config& config, const KeyRotation& rotation) {
  const PoolUnderRoot pool(config, rotation.new_root());
  const Stage stage = rotation.stage();
  require_whole(config, pool.status);
  Daemons behind;
  for (const control::Unreached& device : pool.status.unreached)
    behind.insert({Kind::kDevice, raw(device.device)});
  for (size_t device = 0; stage == Stage::kSwitching && device < config.devices.size(); ++device) {
    const control::Heads& heads = pool.status.devices[device].heads;
    if (heads.ok()) add_users_of_old_keys(heads, pool.reports[device], config.managers.size(), behind);
  }
  if (stage == Stage::kRetiring) {
    const PoolUnderRoot old(config, rotation.old_root());
    for (unsigned device = 0; device < config.devices.size(); ++device) {
      if (old.status.devices[device].heads.ok()) behind.insert({Kind::kDevice, device});
    }
  }
  return behind;
}

// Under `tenure up`, which starts again whatever stops. Devices go one at a time, so that claims have a place
// to go.
Daemons restart_those_behind(const Config& config, const KeyRotation& rotation) {
  Daemons restarted;
  const Instant deadline = Instant::clock::now() + kRestartPatience;
  for (;; std::this_thread::sleep_for(kLookAgain)) {
    Daemons behind = find_behind(config, rotation);
    if (behind.empty() || Instant::clock::now() > deadline) return behind;
    for (const DaemonId daemon : behind) {
      const std::optional<pid_t> pid = cluster::read_pids(config.dir).find(daemon);
      if (pid && restarted.insert(daemon).second) kill(*pid, SIGTERM);
      if (daemon.kind == Kind::kDevice) break;
    }
  }
}

std::string unit_of(const Config& config, DaemonId daemon) {
  if (daemon.kind == Kind::kManager) return fmt::format("tenure-manager@{}", daemon.index);
  if (daemon.kind == Kind::kDevice) {
    return fmt::format("tenure-pool@{} on {}", daemon.index,
                       cluster::machine_of(config.devices[daemon.index]));
  }
  const std::optional<std::string> name = config.name_of(static_cast<Head>(daemon.index));
  return fmt::format("tenure-agent@{}{}", daemon.index, name ? " on " + *name : "");
}

int ask_operator(const Common& common, const Config& config, Stage stage, const Daemons& behind) {
  std::vector<std::string> units;
  for (const DaemonId daemon : behind) units.push_back(unit_of(config, daemon));
  const cluster::Path folders = cluster::machine_folder(config, "NAME");
  const std::string copy =
      folders.empty()
          ? "Restart"
          : fmt::format("Copy {} to each of these machines, give the copy to the user `tenure`, and restart",
                        (folders / "keys").string());
  report(common, {{"done", false}, {"step", stage}, {"restart", units}},
         fmt::format("Step {} of 3. {} these, one at a time:\n  {}\nThen run `tenure keys rotate` again.",
                     raw(stage), copy, fmt::join(units, "\n  ")));
  return 1;
}

// A host that was banned or fenced held nothing up, so its agent may still have the old key. Returns the
// units that the operator has to see to.
std::vector<std::string> renew_absent_hosts(const Config& config, bool supervised) {
  const PoolUnderRoot pool(config, config.root_key());
  const cluster::Pids pids = cluster::read_pids(config.dir);
  std::vector<std::string> units;
  for (const cluster::HostConfig& host : config.hosts) {
    if (pool.is_attached(host.head)) continue;
    const std::optional<pid_t> pid = pids.agent(host.head);
    if (pid) kill(*pid, SIGTERM);
    if (!supervised) units.push_back(unit_of(config, {Kind::kAgent, raw(host.head)}));
  }
  return units;
}

int rotate(const Common& common) {
  const cluster::Editor editor(common.dir);
  const Config& config = editor.config();
  const bool supervised = cluster::read_pids(config.dir).supervisor().has_value();
  KeyRotation rotation(config);
  do {
    if (rotation.stage() != Stage::kNone) {
      const Daemons behind =
          supervised ? restart_those_behind(config, rotation) : find_behind(config, rotation);
      if (!behind.empty()) return ask_operator(common, config, rotation.stage(), behind);
    }
    if (rotation.stage() == Stage::kNone) require_whole(config, Console(common).status());
    rotation.advance();
  } while (rotation.stage() != Stage::kNone);
  const std::vector<std::string> left_out = renew_absent_hosts(config, supervised);
  report(common, {{"done", true}, {"restart", left_out}},
         "Every key is new, and the old ones admit nobody." +
             (left_out.empty()
                  ? ""
                  : fmt::format("\nThese are not attached, and need their new key to come back:\n  {}",
                                fmt::join(left_out, "\n  "))));
  return 0;
}

const Command kRotate("keys rotate", "Replace every key of the running pool", rotate);

}  // namespace
}  // namespace tenure::cli
