// `tenure host add|replace|drain|remove` and `tenure device add`: changes to a pool while it runs.
#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "control/pool/operator.h"
#include "core/config/deployment.h"
#include "core/config/pids.h"
#include "core/net/loop.h"
#include "tools/cli/attached.h"
#include "tools/cli/change.h"
#include "tools/cli/command.h"
#include "tools/cli/options.h"
#include "tools/cli/progress.h"

namespace tenure::cli {
namespace {

using cluster::Config;
using cluster::HostConfig;

constexpr Duration kAttachPatience = 60s;

struct MembershipFlags {
  std::string host, name, size, address;
  std::optional<unsigned> head;
  std::optional<Duration> wait;
  bool force = false;
};

// One head, as the running pool sees it.
class HostOnPool {
 public:
  HostOnPool(const Config& config, Head head) : head_(head), console_({.dir = config.dir}) { look(); }

  void look() { status_ = console_.loop.run(console_.pool.status()); }
  const control::PoolStatus& status() const { return status_; }
  bool all_reached() const { return status_.unreached.empty(); }
  control::HeadPolicy policy() { return status_.policy.heads[head_]; }

  BlockCount held() const {
    BlockCount blocks = 0;
    for (const control::DeviceStatus& device : status_.devices) {
      const HeadRecord record = device.heads.of(head_);
      if (record.tenancy.is_live()) blocks += record.owned + record.offered;
    }
    return blocks;
  }

  uint32_t next_generation() {
    return std::max(console_.config.key_generation(head_).value_or(0), policy().key_floor.value()) + 1;
  }

  // It ends the head's membership of the pool-wide cache, whatever file the devices have.
  uint32_t next_holders_generation() { return (holder_of(next_generation()) + 1) * kGenerationsPerHolder; }

  // Each throws if no device took the change. One that only some took is noted in shortfall().
  uint32_t revoke_below(uint32_t next) {
    change(console_.pool.revoke_keys(head_, next));
    return next;
  }
  void set_drained(bool drained) { change(console_.pool.set_drained(head_, drained)); }
  // Orders the drain again if a device or manager was away, unless another command has ended it.
  void complete_drain() {
    if (complete() || !policy().drained()) return;
    shortfall_.clear();
    set_drained(true);
    look();
  }
  // Returns whether it is in force on every device. It goes on from a removal that had already begun.
  bool drain_for_removal() {
    if (control::is_of_a_removal(policy().quota)) console_.pool.overrule_removals();
    const control::ChangeOutcome outcome = change(console_.pool.drain_for_removal(head_));
    return outcome.unreached.empty() && !outcome.unallotted;
  }
  void refuse_to_undo_removal() const { console_.pool.refuse_to_undo_removal(status_.policy, head_); }
  // For the next host on this head.
  void start_afresh() {
    console_.pool.overrule_removals();
    if (policy().quota.value() != 0) change(console_.pool.set_quota(head_, std::nullopt));
    if (policy().banned.value() != 0) change(console_.pool.unban(head_));
  }

  // The command's exit code.
  int conclude() const {
    if (!shortfall_.empty()) throw std::runtime_error(shortfall_);
    return 0;
  }
  bool complete() const { return shortfall_.empty(); }

 private:
  control::ChangeOutcome change(Task<control::ChangeOutcome> task) {
    control::ChangeOutcome outcome = console_.loop.run(std::move(task));
    if (!outcome.complete()) shortfall_ = explain_shortfall(console_.config.dir, outcome);
    if (!outcome.recorded) conclude();
    return outcome;
  }

  Head head_;
  Console console_;
  control::PoolStatus status_;
  std::string shortfall_;
};

// Under `tenure up` the supervisor starts what is new, and this waits for `hosts` to attach.
// Otherwise it returns what the operator has to do.
std::string bring_up(Config config, const std::vector<HostConfig>& hosts, const std::string& machine,
                     const std::string& unit) {
  if (cluster::read_pids(config.dir).supervisor()) {
    config.hosts = hosts;
    net::Loop loop;
    loop.run(until_attached(loop, config, kAttachPatience));
    return "It is running.";
  }
  const cluster::Path folder = cluster::machine_folder(config, machine);
  if (folder.empty()) return "The next `tenure up` starts it.";
  return fmt::format("Copy {} to /var/lib/tenure on {}, and start {} there.", folder.string(), machine, unit);
}

std::string bring_up(const Config& config, const HostConfig& host) {
  std::string units = fmt::format("tenure-agent@{}", raw(host.head));
  if (host.share_cache) units += fmt::format(" and tenure-cache@{}", raw(host.head));
  return bring_up(config, {host}, host.name, units);
}

// Managers watch the hosts that their own file lists.
std::string_view tell_managers(const Config& config) {
  return cluster::machine_folder(config, "").empty() ? ""
                                                     : " Copy cluster.toml to the managers' machines too.";
}

// Devices admit the members that their own file lists.
std::string tell_of_sharing(const Config& config, const HostConfig& host) {
  if (!host.share_cache) return "";
  const bool is_rack = !cluster::machine_folder(config, "").empty();
  return fmt::format(" Like all other hosts, it is a member of the pool-wide cache{}.",
                     is_rack ? ", once the devices' machines have that file" : "");
}

nlohmann::json describe(const Config& config, const HostConfig& host) {
  return {
      {"head", raw(host.head)}, {"name", host.name}, {"folder", cluster::machine_folder(config, host.name)}};
}

// Only the pool can tell that an admin folder is out of date. A cluster on one machine has no other folder.
bool can_vouch(const Config& config, const control::PoolStatus& status, bool forced) {
  const bool knows = has_policy(status);
  if (knows || forced || cluster::machine_folder(config, "").empty()) return knows;
  throw std::runtime_error(
      "no device that has the policy answers, so nothing shows that this folder is up to date; bring one "
      "back, "
      "or if the pool has never run, use --force");
}

// A folder from a backup lacks the newest hosts. `waiting` is the generation of its key for a head that it
// has freed, which only a revocation does.
void refuse_if_taken(const Config& config, Head head, HostOnPool& member, std::optional<uint32_t> waiting) {
  const uint32_t floor = member.policy().key_floor.value();
  const bool freed = floor != 0 && waiting >= floor;
  for (const control::DeviceStatus& device : member.status().devices) {
    const Tenancy<Incarnation> tenancy = device.heads.of(head).tenancy;
    if (tenancy.in_use() || (!freed && (tenancy.number() != Incarnation{} || floor != 0))) {
      refuse_unknown_head(config, head);
    }
  }
}

int add_host(const Common& common, const MembershipFlags& flags) {
  cluster::Editor editor(common.dir);
  const Config& config = editor.config();
  const Head head = editor.choose_head(flags.head);
  HostOnPool member(config, head);
  // `up` may not have seen the head's last host leave, and would then keep its agent, with the old key.
  const cluster::Pids before = cluster::read_pids(config.dir);
  const HostConfig host = editor.add_host(flags.name, head, [&] {
    const std::optional<uint32_t> waiting = config.key_generation(head);
    const bool vouched = can_vouch(config, member.status(), flags.force);
    refuse_if_taken(config, head, member, waiting);
    refuse_if_a_host_is_forgotten(config, member.status());
    if (!waiting || !vouched) return waiting.value_or(0);
    // Nothing here shows whether that key was given to a machine, which may be off now.
    const uint32_t next = member.next_holders_generation();
    editor.write_key_of(head, next);  // first, or after an interruption the head would seem another folder's
    member.revoke_below(next);
    member.start_afresh();
    return next;
  });
  if (const auto agent = before.agent(head)) kill(*agent, SIGKILL);
  report(common, describe(config, host),
         fmt::format("Added {} as head {}. {}{}{}", host.name, raw(host.head),
                     member.complete() ? bring_up(config, host) : "", tell_managers(config),
                     tell_of_sharing(config, host)));
  return member.conclude();
}

int replace_host(const Common& common, const MembershipFlags& flags) {
  cluster::Editor editor(common.dir);
  const Config& config = editor.config();
  const HostConfig old = config.host(flags.host);
  const std::string text = editor.renamed(old, flags.name.empty() ? old.name : flags.name);

  HostOnPool member(config, old.head);
  refuse_if_a_host_is_forgotten(config, member.status());
  member.refuse_to_undo_removal();
  editor.rekey(old, member.revoke_below(member.next_generation()), text);
  const bool drained = member.policy().drained();
  if (drained) member.set_drained(false);
  // The supervisor starts it again, with the new key.
  if (const auto agent = cluster::read_pids(config.dir).agent(old.head)) kill(*agent, SIGKILL);

  const HostConfig& host = config.host(old.head);
  const bool banned = member.policy().banned.value() != 0;
  std::string next;
  if (member.complete() && !(banned && cluster::read_pids(config.dir).supervisor()))
    next = bring_up(config, host);
  if (banned) {
    next += fmt::format("{}Its head is still banned: `tenure unban {}` lets it in.", next.empty() ? "" : " ",
                        host.name);
  }
  if (host.name != old.name) next += tell_managers(config);
  report(common, describe(config, host),
         fmt::format("Revoked the old key of head {}{}. {} has a new one. {}", raw(host.head),
                     drained ? ", and ended its drain" : "", host.name, next));
  return member.conclude();
}

int drain_host(const Common& common, const MembershipFlags& flags) {
  const Config config = cluster::load_config(common.dir);
  const HostConfig& host = config.host(flags.host);
  HostOnPool member(config, host.head);
  member.set_drained(true);
  DrainProgress progress(common);
  poll_until(flags.wait.value_or(60s), 100ms, [&] {
    member.look();
    progress.note(member.held());
    if (member.all_reached() && has_policy(member.status()) && !member.policy().drained()) {
      throw std::runtime_error(fmt::format("{} may claim again: its drain was ended meanwhile", host.name));
    }
    if (member.all_reached()) member.complete_drain();
    return member.held() == 0 && member.all_reached();
  });
  const bool drained = member.held() == 0 && member.all_reached() && member.complete();
  report(common,
         {{"head", raw(host.head)}, {"name", host.name}, {"blocks", member.held()}, {"drained", drained}},
         fmt::format("{} now has a quota of 0, and holds {} blocks. {}", host.name, member.held(),
                     drained ? "It is drained."
                     : !member.all_reached()
                         ? "It may hold more on a device that does not answer."
                         : "Stop its workers, wait longer, or take the blocks with `tenure fence`."));
  member.conclude();
  return drained ? 0 : 1;
}

// The host can be granted a claim after any look, so the one that counts comes once it is drained.
void refuse_unless_empty(HostOnPool& member, const HostConfig& host) {
  const auto is_empty = [&member] { return member.held() == 0 && member.all_reached(); };
  bool empty = is_empty();
  if (empty) {
    const control::HeadPolicy before = member.policy();
    const bool holds = member.drain_for_removal();
    member.look();
    empty = holds && is_empty();
    if (!empty && !control::is_of_a_removal(before.quota)) member.set_drained(before.drained());
  }
  if (empty) return;
  throw std::runtime_error(fmt::format(
      "{} {}: run `tenure host drain {}` first, or take its blocks from it with --force", host.name,
      member.held() > 0 ? fmt::format("holds {} blocks", member.held())
                        : "may hold blocks on a device that does not answer",
      host.name));
}

int remove_host(const Common& common, const MembershipFlags& flags) {
  cluster::Editor editor(common.dir);
  const HostConfig host = editor.config().host(flags.host);
  const std::string text = editor.without(host);

  HostOnPool member(editor.config(), host.head);
  refuse_if_a_host_is_forgotten(editor.config(), member.status());
  if (!flags.force) refuse_unless_empty(member, host);
  editor.rekey(host, member.revoke_below(member.next_holders_generation()), text);
  member.start_afresh();
  report(common, {{"head", raw(host.head)}, {"name", host.name}},
         fmt::format("Removed {}, and revoked its key. Head {} is free.{}", host.name, raw(host.head),
                     tell_managers(editor.config())));
  return member.conclude();
}

// The devices would shut those programs out, and their claims would be lost.
void refuse_to_outgrow_a_program(Console& console, const control::PoolStatus& status) {
  const auto reports = console.loop.run(control::read_reports(console.view.services));
  std::set<std::string> names;
  for (size_t device = 0; device < reports.size(); ++device) {
    // A worker that is paused may have no connection, but it keeps its slot.
    for (const control::WorkerStatus& worker : status.devices[device].workers) {
      if (worker.record.tenancy.is_live() && worker.version.starts_with("0.4."))
        names.insert(fmt::format("workers of head {}", raw(worker.head)));
    }
    const auto& narrow = reports[device].narrow;
    if (!narrow && !reports[device].version.empty()) names.insert(fmt::format("device {}", device));
    if (!narrow) continue;
    for (const auto& [role, head] : *narrow) {
      if (role != Role::kManager) {
        names.insert(fmt::format("{} of head {}", role == Role::kAgent ? "the agent" : "workers", raw(head)));
      } else if (head != kOperator) {
        names.insert(fmt::format("manager {}", raw(head)));
      }
    }
  }
  if (names.empty()) return;
  throw std::runtime_error(fmt::format("programs of 0.4.0 cannot use more than {} devices; first upgrade {}",
                                       kFirstDevices, fmt::join(names, ", ")));
}

int add_device(const Common& common, const MembershipFlags& flags) {
  const BlockCount blocks = cluster::whole_blocks(cluster::parse_size(flags.size));
  cluster::Editor editor(common.dir);
  const Config& config = editor.config();
  const std::string text = editor.with_device(blocks, flags.address);
  Console console(common);
  const control::PoolStatus status = console.loop.run(console.pool.status());
  can_vouch(config, status, flags.force);
  refuse_if_a_host_is_forgotten(config, status);
  const size_t index = config.devices.size();
  if (!status.policy.pool.fits(index)) {
    refuse_old_folder(config.dir, "the pool has more devices than cluster.toml lists");
  }
  if (index == kFirstDevices) refuse_to_outgrow_a_program(console, status);
  editor.commit(text);
  const cluster::DeviceConfig& device = config.devices[index];
  const std::string machine = cluster::machine_of(device);
  const cluster::Path folder = cluster::machine_folder(config, machine);
  std::string next = bring_up(config, config.hosts, machine, fmt::format("tenure-pool@{}", index));
  if (!folder.empty()) next += " Then copy cluster.toml to every other machine.";
  report(common,
         {{"index", index},
          {"address", device.address},
          {"first_block", device.first_block},
          {"blocks", blocks},
          {"folder", folder}},
         fmt::format("Added device {} at {}; the pool now has {}. {}", index, device.address,
                     cluster::format_blocks(config.capacity()), next));
  return 0;
}

void which_host(CLI::App& app, MembershipFlags& flags) {
  app.add_option("HOST", flags.host, "Its name or head")->required();
}

void even_unanswered(CLI::App& app, MembershipFlags& flags) {
  app.add_flag("--force", flags.force, "Even if no device answers to show that this folder is up to date");
}

const Command kAdd("host add", "Give a new host a head and a key", add_host,
                   [](CLI::App& app, MembershipFlags& flags) {
                     app.add_option("NAME", flags.name, "Its name")->required();
                     add_count(app, "--head", flags.head, "Its head (default: the lowest that is free)");
                     even_unanswered(app, flags);
                   });

const Command kReplace("host replace",
                       "Give a head to a new machine: the old one is fenced, and its key revoked",
                       replace_host, [](CLI::App& app, MembershipFlags& flags) {
                         which_host(app, flags);
                         app.add_option("--name", flags.name,
                                        "The new machine's name (default: the old one's)");
                       });

const Command kDrain("host drain", "Refuse a host's new claims, and wait until it holds nothing", drain_host,
                     [](CLI::App& app, MembershipFlags& flags) {
                       which_host(app, flags);
                       add_time(app, "--wait", flags.wait, "How long to wait (default: 60s)");
                     });

const Command kRemove("host remove", "Take a host off the pool, and revoke its key", remove_host,
                      [](CLI::App& app, MembershipFlags& flags) {
                        which_host(app, flags);
                        app.add_flag("--force", flags.force, "Even if it still holds blocks");
                      });

const Command kAddDevice(
    "device add", "Grow the pool by a device", add_device, [](CLI::App& app, MembershipFlags& flags) {
      app.add_option("--size", flags.size, "The new device's size")->required()->type_name("SIZE");
      app.add_option("--address", flags.address, "Where hosts reach it (on one machine: a free port)")
          ->type_name("MACHINE[:PORT]");
      even_unanswered(app, flags);
    });

}  // namespace
}  // namespace tenure::cli
