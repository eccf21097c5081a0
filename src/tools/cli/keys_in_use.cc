#include "tools/cli/keys_in_use.h"

#include <fmt/format.h>

#include "core/config/deployment.h"
#include "core/config/keys.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

using cluster::Config;
using cluster::DaemonId;
using cluster::KeyRotation;
using cluster::Kind;
using Stage = KeyRotation::Stage;

constexpr Duration kLookAgain = 100ms;

struct DeviceKeys {
  control::Heads heads;
  control::DeviceReport report;

  bool answered() const { return heads.ok() && !report.version.empty(); }
  bool serves() const { return obstacle_in(heads.header) == Status::kOk; }
  bool admits(uint64_t root) const { return std::ranges::count(report.roots, root) > 0; }

  // None if that daemon has not connected since the device started.
  std::optional<uint64_t> root_of(DaemonId daemon) const {
    const std::pair party(daemon.kind == Kind::kAgent ? Role::kAgent : Role::kManager, Head{} + daemon.index);
    if (report.on_next_key.contains(party)) return report.roots.back();
    return report.on_root_key.contains(party) ? std::optional(report.roots.front()) : std::nullopt;
  }

  // A device that has only just started cannot yet tell that a manager is down.
  bool has_at_work(DaemonId daemon) const {
    const Head index = Head{} + daemon.index;
    if (daemon.kind == Kind::kAgent) return heads.of(index).tenancy.is_live();
    return control::last_heard({&report, 1}, Role::kManager, index).silence < control::kStalledAfter;
  }

  ManagerSet managers_at_work() const {
    ManagerSet set;
    for (unsigned index = 0; index < kMaxManagers; ++index)
      set[index] = root_of({Kind::kManager, index}) && has_at_work({Kind::kManager, index});
    return set;
  }

  // Those that would answer its next start.
  ManagerSet ready_managers() const {
    const Roll roll = Roll::of(heads.header);
    ManagerSet set;
    for (unsigned index = 0; index < kMaxManagers; ++index)
      set[index] = roll.answers[index].ready != 0 && roll.answers[index].managers == roll.managers.value();
    return set & managers_at_work();
  }
};

class Inquiry {
 public:
  Inquiry(const Config& config, const KeyRotation& rotation)
      : config_(config),
        old_root_(cluster::fingerprint(rotation.old_root())),
        new_root_(cluster::fingerprint(rotation.new_root())),
        stage_(rotation.stage()) {
    for (unsigned i = 0; i < config.managers.size(); ++i) members_.insert({Kind::kManager, i});
    for (const cluster::HostConfig& host : config.hosts) members_.insert({Kind::kAgent, raw(host.head)});
    devices_ = ask_under(rotation.new_root());
    if (new_root_ != old_root_ && !unreached().empty()) {
      for (const auto& [index, device] : ask_under(rotation.old_root())) {
        // One that was restarting a moment ago may have dropped the old root, as it should.
        if (!devices_[index].answered() && device.heads.status != Status::kBadKey) devices_[index] = device;
      }
    }
    check_folder();
  }

  // False while a device may be restarting, or daemons may still be finding their way back to it.
  bool is_settled() const {
    if (!unreached().empty()) return false;
    if (stage_ < Stage::kSwitching) return true;
    const Daemons behind = users_of_old_keys();
    return std::ranges::none_of(devices_, [&](const auto& entry) {
      const DeviceKeys& device = entry.second;
      return std::ranges::any_of(behind, [&](DaemonId member) {
        if (!device.root_of(member))
          return device.has_at_work(member) && device.report.uptime < control::kStalledAfter;
        // An agent that must not restart says so in its next notice.
        return member.kind == Kind::kAgent && device.report.uptime < 2 * kNoticeInterval;
      });
    });
  }

  KeysInUse outcome() const {
    KeysInUse use{.unreached = unreached()};
    if (!use.unreached.empty()) return use;
    for (const auto& [index, device] : devices_) {
      // The server that has the claims would keep the old keys.
      if (obstacle_in(device.heads.header) == Status::kUnnamed)
        return {.obstacle = fmt::format("Device {}: {}.", index, explain(Status::kUnnamed))};
    }
    // In this order, each restart shuts nobody out.
    use.behind = devices_that([this](const DeviceKeys& device) { return !device.admits(new_root_); });
    if (use.behind.empty() && stage_ >= Stage::kSwitching) use.behind = users_of_old_keys();
    if (use.behind.empty() && stage_ == Stage::kRetiring) {
      use.behind = devices_that([this](const DeviceKeys& device) { return device.admits(old_root_); });
    }
    for (const DaemonId daemon : use.behind) check_restart(daemon);
    for (const DaemonId member : members_) {
      const auto at_work = [member](const DeviceKeys& device) { return device.has_at_work(member); };
      if (devices_that(at_work).empty()) use.away.insert(member);
    }
    // A device that serves nobody has nothing to lose, and may be waiting for just these keys.
    for (const DaemonId idle : devices_that(std::not_fn(&DeviceKeys::serves))) {
      if (use.behind.contains(idle) && has_run()) return {.behind = {idle}};
    }
    if (has_run()) use.obstacle = obstacle_to(use.behind);
    if (!use.obstacle.empty()) use.behind.clear();
    return use;
  }

 private:
  std::map<unsigned, DeviceKeys> ask_under(const Key& root) {
    net::Loop loop;
    control::PoolView view(loop, config_, managers_key(root));
    const control::PoolStatus status = loop.run(view.pool.servers());
    const std::vector<control::DeviceReport> reports = loop.run(control::read_reports(view.services));
    policy_.merge(status.policy);
    std::map<unsigned, DeviceKeys> devices;
    for (const unsigned index : in_pool(config_.devices)) {
      devices[index] = {status.devices[index].heads, reports[index]};
    }
    return devices;
  }

  bool has_run() const { return policy_.managers != Setting(); }

  std::vector<unsigned> unreached() const {
    std::vector<unsigned> indexes;
    for (const auto& [index, device] : devices_) {
      if (!device.answered()) indexes.push_back(index);
    }
    return indexes;
  }

  Daemons devices_that(const std::function<bool(const DeviceKeys&)>& holds) const {
    Daemons found;
    for (const auto& [index, device] : devices_) {
      if (holds(device)) found.insert({Kind::kDevice, index});
    }
    return found;
  }

  Daemons users_of_old_keys() const {
    Daemons users;
    for (const DaemonId member : members_) {
      for (const auto& [index, device] : devices_) {
        if (device.has_at_work(member) && device.root_of(member) != new_root_) users.insert(member);
      }
    }
    return users;
  }

  // Whatever restarts waits for managers that are ready, and a manager is not ready meanwhile. A rotation
  // restarts all of them, so it does not begin unless it could go on.
  std::string obstacle_to(const Daemons& restarts) const {
    const unsigned managers = std::max<unsigned>(policy_.managers.value(), config_.managers.size());
    ManagerSet at_work;
    ManagerSet ready;
    for (const auto& [index, device] : devices_) {
      at_work |= device.managers_at_work();
      ready |= device.ready_managers();
    }
    for (unsigned index = 0; index < managers && at_work.count() < managers; ++index) {
      if ((stage_ == Stage::kNone || restarts.contains({Kind::kManager, index})) &&
          ManagerSet(ready).reset(index).count() < needed_to_read(managers)) {
        return "A manager that restarts could not catch up. " + ask_for_all_but(at_work, at_work, managers);
      }
    }
    for (const auto& [index, device] : devices_) {
      const bool lacks_managers = device.ready_managers().count() < needed_to_read(managers);
      if (lacks_managers && (!device.serves() || restarts.contains({Kind::kDevice, index}))) {
        return fmt::format("Device {} cannot serve after a restart until enough managers are ready. {}",
                           index, ask_for_all_but(device.ready_managers(), at_work, managers));
      }
      if (!device.serves()) return fmt::format("Device {} does not serve yet. See `tenure health`.", index);
    }
    return "";
  }

  static std::string ask_for_all_but(ManagerSet present, ManagerSet at_work, unsigned managers) {
    std::vector<std::string> stopped;
    std::vector<std::string> running;
    for (unsigned index = 0; index < managers; ++index) {
      if (!present[index])
        (at_work[index] ? running : stopped).push_back(fmt::format("tenure-manager@{}", index));
    }
    std::vector<std::string> advice;
    if (!stopped.empty()) {
      advice.push_back(
          fmt::format("Start {}, or a replacement, with the keys that this folder now has for it.",
                      fmt::join(stopped, ", ")));
    }
    if (!running.empty()) {
      advice.push_back(
          fmt::format("Running, but not ready for it: {}. See `tenure health`.", fmt::join(running, ", ")));
    }
    return fmt::to_string(fmt::join(advice, " "));
  }

  // A device whose memory file has been removed would lose claims, as would an agent without its workers'
  // files.
  void check_restart(DaemonId daemon) const {
    for (const auto& [index, device] : devices_) {
      if (daemon == DaemonId{Kind::kDevice, index}) {
        refuse_restart(fmt::format("device {}", index), device.report.problem);
      } else if (daemon.kind == Kind::kAgent) {
        const Head head = Head{} + daemon.index;
        refuse_restart("the agent of " + describe(config_.host(head)),
                       control::last_heard({&device.report, 1}, Role::kAgent, head).problem);
      }
    }
  }

  static void refuse_restart(const std::string& name, const std::string& problem) {
    if (problem.empty()) return;
    throw std::runtime_error(fmt::format(
        "{} would have to restart, and is not ready: {}. Then run this again", name, printable(problem)));
  }

  void check_folder() const {
    if (!policy_.pool.fits(config_.devices.size())) {
      refuse_old_folder(config_.dir, "the pool has more devices than cluster.toml lists");
    }
    for (const cluster::HostConfig& host : config_.hosts) {
      if (!is_revoked(config_, host.head, policy_)) continue;
      refuse_old_folder(config_.dir,
                        fmt::format("the pool has revoked this folder's key of {}", describe(host)));
    }
    for (const auto& [index, device] : devices_) check_device(index, device);
  }

  void check_device(unsigned index, const DeviceKeys& device) const {
    if (device.heads.status == Status::kBadKey) {
      throw std::runtime_error(fmt::format("device {}: {}", index, explain(Status::kBadKey)));
    }
    if (!device.answered()) return;
    for (const uint64_t root : device.report.roots) {
      if (root == old_root_ || root == new_root_) continue;
      refuse_old_folder(config_.dir,
                        fmt::format("device {} admits a root key that this folder lacks", index));
    }
    for (Head head{}; raw(head) < device.heads.records.size(); head = head + 1) {
      if (!device.heads.of(head).tenancy.is_live()) continue;
      // One that is away, and whose key a restored folder lacks, gets its new key from `host replace`.
      if (config_.name_of(head) && config_.key_generation(head)) continue;
      refuse_unknown_head(config_, head);
    }
  }

  const Config& config_;
  const uint64_t old_root_;  // fingerprints
  const uint64_t new_root_;
  const Stage stage_;
  Daemons members_;  // managers and agents
  std::map<unsigned, DeviceKeys> devices_;
  control::Policy policy_;
};

}  // namespace

KeysInUse find_keys_in_use(const Config& config, const KeyRotation& rotation) {
  KeysInUse use;
  poll_until(control::kStalledAfter + 1s, kLookAgain, [&] {
    const Inquiry inquiry(config, rotation);
    use = inquiry.outcome();
    return inquiry.is_settled() && use.obstacle.empty();
  });
  return use;
}

}  // namespace tenure::cli
