// `tenure keys rotate`: replaces every key of a running pool. Daemons take up new keys when they restart.
#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "core/config/deployment.h"
#include "core/config/pids.h"
#include "tools/cli/change.h"
#include "tools/cli/command.h"
#include "tools/cli/keys_in_use.h"

namespace tenure::cli {
namespace {

using cluster::Config;
using cluster::DaemonId;
using cluster::KeyRotation;
using cluster::Kind;
using Stage = KeyRotation::Stage;

constexpr Duration kRestartPatience = 90s;  // an agent may serve on for 60 s after it is told to stop
constexpr Duration kLookAgain = 100ms;

// Under `tenure up`, which starts again whatever stops. Devices go one at a time, so that claims have a place
// to go.
KeysInUse restart_those_behind(const Config& config, const KeyRotation& rotation) {
  Daemons restarted;
  std::optional<DaemonId> in_turn;
  const Instant deadline = Instant::clock::now() + kRestartPatience;
  for (;; std::this_thread::sleep_for(kLookAgain)) {
    KeysInUse use = find_keys_in_use(config, rotation);
    if (use.is_caught_up() || Instant::clock::now() > deadline) return use;
    // Managers catch up together only if all run. The one before gets a look's time to show that it has not.
    const bool take_turns = std::ranges::count(use.away, Kind::kManager, &DaemonId::kind) > 0;
    const auto first = std::ranges::find(use.behind, Kind::kManager, &DaemonId::kind);
    const std::optional<DaemonId> due =
        std::exchange(in_turn, first == use.behind.end() ? std::nullopt : std::optional(*first));
    for (const DaemonId daemon : use.behind) {
      if (take_turns && daemon.kind == Kind::kManager && daemon != due) continue;
      const std::optional<pid_t> pid = cluster::read_pids(config.dir).find(daemon);
      if (pid && restarted.insert(daemon).second) {
        kill(*pid, SIGTERM);
        // A device that restarted while this agent had its old key has kept the old root.
        if (daemon.kind == Kind::kAgent)
          std::erase_if(restarted, [](DaemonId each) { return each.kind == Kind::kDevice; });
      }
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
  return fmt::format("tenure-agent@{} on {}", daemon.index, config.host(Head{} + daemon.index).name);
}

std::vector<std::string> units_of(const Config& config, const Daemons& daemons) {
  std::vector<std::string> units;
  for (const DaemonId daemon : daemons) units.push_back(unit_of(config, daemon));
  return units;
}

int ask_operator(const Common& common, const Config& config, Stage stage, const KeysInUse& use) {
  const std::vector<std::string> units = units_of(config, use.behind);
  nlohmann::json facts = {{"done", false}, {"step", stage}, {"restart", units}};
  const cluster::Path folders = cluster::machine_folder(config, "NAME");
  std::string task = fmt::format(
      "{} these, one at a time:\n  {}",
      folders.empty()
          ? "Restart"
          : fmt::format("Copy {} to each of these machines, give the copy to the user `tenure`, and restart",
                        (folders / "keys").string()),
      fmt::join(units, "\n  "));
  if (!folders.empty() && std::ranges::count(use.behind, Kind::kManager, &DaemonId::kind) > 0) {
    task += "\nA manager that was added by hand may have no keys there: give it this folder's managers.key.";
  }
  if (!use.obstacle.empty()) facts["obstacle"] = task = use.obstacle;
  if (!use.unreached.empty()) {
    facts["unreachable"] = use.unreached;
    task =
        fmt::format("Every device must answer, and device {} does not. Read its output, and bring it back.",
                    fmt::join(use.unreached, ", "));
  }
  report(common, facts,
         fmt::format("Step {} of 3. {}\nThen run `tenure keys rotate` again.", raw(stage), task));
  return 1;
}

// Those that were away held nothing up, so they may still have their old keys.
int conclude_rotation(const Common& common, const Config& config, const Daemons& away, bool supervised) {
  const cluster::Pids pids = cluster::read_pids(config.dir);
  for (const DaemonId daemon : away) {
    if (const std::optional<pid_t> pid = pids.find(daemon)) kill(*pid, SIGTERM);
  }
  const std::vector<std::string> units = units_of(config, supervised ? Daemons() : away);
  report(common, {{"done", true}, {"restart", units}},
         "Every key is new, and the old ones admit nobody." +
             (units.empty() ? ""
                            : fmt::format("\nThese are away, and need their new key to come back:\n  {}",
                                          fmt::join(units, "\n  "))));
  return 0;
}

int rotate(const Common& common) {
  const cluster::Editor editor(common.dir);
  const Config& config = editor.config();
  const bool supervised = cluster::read_pids(config.dir).supervisor().has_value();
  KeyRotation rotation(config);
  for (;;) {
    const Stage stage = rotation.stage();
    const KeysInUse use = supervised && stage != Stage::kNone ? restart_those_behind(config, rotation)
                                                              : find_keys_in_use(config, rotation);
    if (stage == Stage::kNone && !use.unreached.empty()) {
      throw std::runtime_error(
          fmt::format("every device must answer, and device {} does not; nothing was changed",
                      fmt::join(use.unreached, ", ")));
    }
    if (stage == Stage::kNone && !use.obstacle.empty())
      throw std::runtime_error("nothing was changed. " + use.obstacle);
    cluster::write_machine_keys(config);
    if (!use.is_caught_up()) return ask_operator(common, config, stage, use);
    rotation.advance();
    if (stage == Stage::kRetiring) return conclude_rotation(common, config, use.away, supervised);
  }
}

const Command kRotate("keys rotate", "Replace every key of the running pool", rotate);

}  // namespace
}  // namespace tenure::cli
