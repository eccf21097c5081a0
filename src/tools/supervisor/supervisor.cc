#include "tools/supervisor/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>

#include "core/config/config_file.h"
#include "core/config/runtime_folder.h"

namespace tenure::supervisor {

using cluster::DaemonId;
using cluster::Kind;
using cluster::Path;

namespace {

// A daemon that lived this long restarts at once; one that keeps dying young waits ever longer.
constexpr Duration kSteady = 1s;
constexpr Duration kFirstBackoff = 20ms;
constexpr Duration kLongestBackoff = 2s;
constexpr Duration kDaemonPatience = 5s;
constexpr Duration kSupervisorPatience = 20s;
constexpr Duration kLookInterval = 500ms;
constexpr int kSignalled = 128;

struct Spelling {
  std::string_view name, command, option;
};
constexpr std::array<Spelling, 4> kSpellings = {{{"supervisor"},
                                                 {"device", "pool", "--index"},
                                                 {"manager", "manager", "--index"},
                                                 {"agent", "agent", "--head"}}};

std::set<DaemonId> daemons_of(const cluster::Config& config) {
  std::set<DaemonId> daemons;
  for (const unsigned i : in_pool(config.devices)) daemons.insert({Kind::kDevice, i});
  for (unsigned i = 0; i < config.managers.size(); ++i) daemons.insert({Kind::kManager, i});
  for (const cluster::HostConfig& host : config.hosts) daemons.insert({Kind::kAgent, raw(host.head)});
  return daemons;
}

// Null if that is no device, or one that is not listed.
const cluster::DeviceConfig* device_of(const cluster::Config& config, DaemonId daemon) {
  return daemon.kind == Kind::kDevice && daemon.index < config.devices.size() ? &config.devices[daemon.index]
                                                                              : nullptr;
}

std::string last_line(const Path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

void signal_and_wait(std::vector<cluster::Process>& processes, int number, Duration patience) {
  for (const cluster::Process& process : processes) {
    kill(process.pid, SIGCONT);  // first: one that lands in LeakSanitizer's last check hangs it
    kill(process.pid, number);
  }
  poll_until(patience, 5ms, [&processes] {
    std::erase_if(processes, [](const cluster::Process& process) { return !process.alive(); });
    return processes.empty();
  });
}

size_t stop_kind(const cluster::Pids& pids, Kind kind, int asking, Duration patience) {
  std::vector<cluster::Process> running;
  for (const auto& [daemon, process] : pids.processes) {
    if (daemon.kind == kind && process.pid != getpid() && process.alive()) running.push_back(process);
  }
  const size_t count = running.size();
  signal_and_wait(running, asking, patience);
  signal_and_wait(running, SIGKILL, patience);
  if (!running.empty()) throw std::runtime_error(fmt::format("cannot stop process {}", running[0].pid));
  return count;
}

// Managers first, so that they fence nobody; devices last, so that agents can take their leave.
size_t stop_daemons(const cluster::Pids& pids) {
  size_t stopped = 0;
  for (const Kind kind : {Kind::kManager, Kind::kAgent, Kind::kDevice}) {
    stopped += stop_kind(pids, kind, SIGTERM, kDaemonPatience);
  }
  return stopped;
}

struct Found {
  Path dir;  // empty if none has a cluster.toml
  std::string text;
};

// A move to another file system leaves the folder that was held empty, or deletes it.
Found find_config(std::span<const Path> places, const Path& stand_in) {
  for (std::error_code gone; const Path& dir : places) {
    if (!dir.empty() && dir != stand_in && exists(dir / cluster::kConfigFile, gone))
      return {dir, read_file(dir / cluster::kConfigFile)};
  }
  return {};
}

// Where an open folder is now. Once it has been deleted, that is a path at which nothing stands.
Path place_of(int folder) {
  std::error_code gone;
  return std::filesystem::read_symlink(path_of(folder), gone);
}

// A daemon must start although the folder's disk is full or read-only.
Path writable_output(const Path& dir, const Path& runtime, DaemonId daemon) {
  Path file = output_file(dir, daemon);
  try {
    create_directory(file.parent_path());
    open_file(file, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW);
  } catch (const std::system_error& error) {
    file = output_file(runtime, daemon);
    spdlog::warn("{}; {} writes to {}", error.what(), name_of(daemon), file.string());
    create_directory(file.parent_path());
  }
  return file;
}

}  // namespace

std::string name_of(DaemonId daemon) {
  return fmt::format("{} {}", kSpellings.at(raw(daemon.kind)).name, daemon.index);
}

Path output_file(const Path& dir, DaemonId daemon) {
  if (daemon.kind == Kind::kSupervisor) return dir / "logs" / "up.log";
  return dir / "logs" / fmt::format("{}-{}.log", kSpellings.at(raw(daemon.kind)).name, daemon.index);
}

size_t stop_all(const Path& dir) {
  const size_t stopped = stop_kind(cluster::read_pids(dir), Kind::kSupervisor, SIGINT, kSupervisorPatience);
  return stopped + stop_daemons(cluster::read_pids(dir));
}

Supervisor::Supervisor(cluster::Config config)
    : config_(std::move(config)),
      folder_(open_file(config_.dir, O_PATH)),
      accounts_(cluster::accounts_of(config_.dir)),
      default_runtime_(cluster::default_runtime_folder(config_.dir)),
      pool_name_(config_.pool_name()) {
  // A takeover that cannot write its files must fail before it stops anything.
  cluster::make_runtime_folder({.dir = config_.dir, .runtime = default_runtime_});
  cluster::tie_runtime_folder(config_.dir, default_runtime_);
  publish(cluster::read_pids(config_.dir));
  stop_kind(cluster::read_pids(config_.dir), Kind::kSupervisor, SIGINT, kSupervisorPatience);
  pids_ = cluster::read_pids(config_.dir);
  std::erase_if(pids_.processes, [](const auto& entry) { return !entry.second.alive(); });
  took_over_ = !pids_.processes.empty();
  if (took_over_)
    spdlog::info("restarting the {} daemons that an earlier `tenure up` left", pids_.processes.size());
  starts_agents_first_ = std::ranges::any_of(
      pids_.processes, [](const auto& entry) { return entry.first.kind == Kind::kManager; });
  stop_each([](DaemonId daemon) { return daemon.kind == Kind::kDevice; });
  pids_.processes[{Kind::kSupervisor}] = cluster::Process::of(getpid());
  adopt_config();
}

Supervisor::~Supervisor() {
  // Workers were being served, and should go on. Managers would fence a host whose agent could not start.
  const bool has_failed_takeover = took_over_ && phase_ != Phase::kRunning && std::uncaught_exceptions() > 0;
  const bool keeps_managers =
      has_former_managers() && std::ranges::all_of(config_.hosts, [this](const auto& host) {
        return pids_.agent(host.head).has_value();
      });
  try {
    stop_each([=](DaemonId daemon) {
      return !has_failed_takeover || (daemon.kind == Kind::kManager && !keeps_managers);
    });
    for (auto& [daemon, entry] : supervised_) {
      if (has_failed_takeover && entry.child) entry.child->let_go();
    }
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

bool Supervisor::has_former_managers() const {
  return phase_ == Phase::kStartingDevices && std::ranges::all_of(supervised_, [this](const auto& entry) {
           return entry.first.kind != Kind::kManager || pids_.find(entry.first).has_value();
         });
}

void Supervisor::enter(Phase phase) {
  if (phase_ == Phase::kStartingDevices)
    stop_each([this](DaemonId daemon) { return !supervised_.at(daemon).child; });
  phase_ = phase;
  if (phase == Phase::kRunning) disk_.lose_patience();
}

void Supervisor::adopt_config() {
  disk_.run([ports = cluster::PortPicker(), config = config_, runtime = default_runtime_]() mutable {
    ports.reserve(config);
    cluster::tie_runtime_folder(config.dir, runtime);
  });
  const std::set<DaemonId> wanted = daemons_of(config_);
  for (const DaemonId daemon : wanted) supervised_.try_emplace(daemon);
  // A device's memory stays, since the edit may be a mistake. `device remove` frees it.
  stop_each([&wanted](DaemonId daemon) { return !wanted.contains(daemon); });
  for (const auto& [daemon, entry] : supervised_) {
    if (wanted.contains(daemon)) continue;
    disk_.say(spdlog::level::info, fmt::format("{} has left {}", name_of(daemon), cluster::kConfigFile));
  }
  std::erase_if(pids_.processes, [&wanted](const auto& entry) {
    return entry.first.kind != Kind::kSupervisor && !wanted.contains(entry.first);
  });
  std::erase_if(supervised_, [&wanted](const auto& entry) { return !wanted.contains(entry.first); });
  publish(pids_);
}

void Supervisor::publish(const cluster::Pids& pids) {
  bool has_spare = false;
  try {
    has_spare = disk_.run([dir = config_.dir, pids] { return cluster::write_spare_pids(dir, pids); });
  } catch (const FolderHangs&) {
    folder_is_usable_ = false;
  }
  cluster::publish_pids(default_runtime_, pids, has_spare);
}

void Supervisor::stop_each(const std::function<bool(DaemonId)>& is_chosen) const {
  cluster::Pids chosen = pids_;
  std::erase_if(chosen.processes, [&is_chosen](const auto& entry) {
    return entry.first.kind == Kind::kSupervisor || !is_chosen(entry.first);
  });
  stop_daemons(chosen);
}

void Supervisor::follow_config(Instant now) {
  if (now < next_reading_) return;
  const Path held = place_of(folder_.get());
  const std::array places = {held, config_.dir, cluster::home_of(default_runtime_, accounts_)};
  const bool was_usable = std::exchange(folder_is_usable_, false);
  try {
    Found found = disk_.run([places, stand_in = stand_in_.dir()] { return find_config(places, stand_in); });
    // If the folder has left meanwhile, the text may be that of another, which has taken its path.
    if (found.dir.empty() || place_of(folder_.get()) != held) return;
    if (!was_usable || found.dir != held || held != config_.dir || found.text != text_) {
      if (found.dir != held) take_hold_of(found.dir, found.text);
      switch_to(disk_.run([found, before = config_.dir, runtime = default_runtime_] {
        // First, or whatever stands at the old path by now could make this folder seem a copy.
        if (found.dir != before) cluster::tie_runtime_folder(found.dir, runtime);
        return cluster::parse_config(found.dir, found.text);
      }));
      stand_in_.remove();
    }
    text_ = std::move(found.text);
    folder_is_usable_ = true;
    failure_.clear();
  } catch (const std::exception& error) {
    next_reading_ = now + kLookInterval;
    if (std::exchange(failure_, error.what()) != error.what()) {
      disk_.say(spdlog::level::err, "carrying on with the settings as they were: " + failure_);
    }
  }
}

// Only the path says that this is the cluster's folder, and another cluster's may have been put there.
void Supervisor::take_hold_of(const Path& dir, std::string_view text) {
  Fd folder = disk_.run([dir, text = std::string(text), own = default_runtime_, name = pool_name_] {
    const Path runtime = cluster::default_runtime_folder(dir);
    if (runtime != own && cluster::is_in_use(runtime)) return Fd();
    if (name != 0 && cluster::parse_config(dir, text).pool_name() != name) return Fd();
    return open_file(dir, O_PATH);
  });
  if (folder) {
    folder_ = std::move(folder);
    disk_.run([dir, own = default_runtime_] { cluster::tie_runtime_folder(dir, own); });
    return;
  }
  // The daemons would follow that cluster's settings, and write among its files.
  if (dir == config_.dir) {
    config_ = stand_in_.as_home_of(config_);
    stop_daemons(pids_);
  }
  throw std::runtime_error(fmt::format("{} is now another cluster's folder", dir.string()));
}

void Supervisor::switch_to(cluster::Config config) {
  check_edit(config_, config);
  const cluster::Config before = std::exchange(config_, std::move(config));
  // They would go on writing under the old path. A restart costs no claim, but workers could not follow
  // sockets that have moved with the folder.
  if (config_.dir != before.dir && config_.runtime == before.runtime) {
    disk_.say(spdlog::level::info,
              fmt::format("the folder has moved to {}; restarting the daemons there", config_.dir.string()));
    for (auto& [daemon, entry] : supervised_) entry.is_astray = true;
  }
  adopt_config();
  stop_each([this](DaemonId daemon) { return supervised_.at(daemon).is_astray; });
}

void Supervisor::restore_runtime_folder(Instant now) {
  if (now < next_look_ || config_.dir == stand_in_.dir()) return;
  next_look_ = now + kLookInterval;
  try {
    const bool was_gone = disk_.run([dir = config_.dir, folder = folder_.get(), runtime = default_runtime_] {
      if (cluster::are_pids_published(dir) || !exists(dir / cluster::kConfigFile)) return false;
      if (place_of(folder) != dir) return false;  // those answers may be about another cluster
      if (!exists(runtime)) spdlog::warn("{} was removed; making it again", runtime.string());
      cluster::make_runtime_folder({.dir = dir, .runtime = runtime});
      cluster::tie_runtime_folder(dir, runtime);
      return true;
    });
    if (was_gone) adopt_config();
  } catch (const FolderHangs&) {
    folder_is_usable_ = false;
  } catch (const std::exception& error) {
    disk_.say(spdlog::level::err, error.what());
  }
}

void Supervisor::remember_keys() try {
  stand_in_.remember(disk_.run(std::bind_front(StandIn::read_keys, config_.keys)));
} catch (const FolderHangs&) {
  folder_is_usable_ = false;
}

void Supervisor::tend(Instant now) {
  follow_config(now);
  restore_runtime_folder(now);
  std::vector<DaemonId> due;
  for (auto& [daemon, entry] : supervised_) {
    if (const auto* device = device_of(config_, daemon)) entry.memory.follow(*device);
    if (const auto status = entry.child ? entry.child->poll() : std::nullopt)
      ended(daemon, entry, *status, now);
    const bool may_start = daemon.kind == Kind::kDevice || phase_ != Phase::kStartingDevices ||
                           (daemon.kind == Kind::kAgent && starts_agents_first_ && !pids_.find(daemon));
    if (!entry.child && may_start && now >= entry.start) due.push_back(daemon);
  }
  // Managers last, or they would count the silence of hosts whose agents are yet to be started.
  std::ranges::stable_partition(due, [](DaemonId daemon) { return daemon.kind != Kind::kManager; });
  if (phase_ == Phase::kStartingDevices)  // those that were left count it once a device answers
    std::ranges::stable_partition(due, [](DaemonId daemon) { return daemon.kind == Kind::kAgent; });
  for (const DaemonId daemon : due) launch(daemon, supervised_.at(daemon), now);
  if (!due.empty() && folder_is_usable_) remember_keys();
}

bool Supervisor::has_given_up(DaemonId daemon) const {
  return !supervised_.contains(daemon) || supervised_.at(daemon).start == Instant::max();
}

// Returns the folder from which it starts. One that can be read may still hang at a write.
Path Supervisor::prepare_start(DaemonId daemon, Supervised& entry) {
  entry.is_astray = !folder_is_usable_ && phase_ == Phase::kRunning;
  try {
    if (!entry.is_astray) {
      entry.output = disk_.run(std::bind_front(writable_output, config_.dir, default_runtime_, daemon));
      return config_.dir;
    }
  } catch (const FolderHangs&) {
    folder_is_usable_ = false;
    entry.is_astray = true;
  }
  entry.output = writable_output(stand_in_.write(config_), default_runtime_, daemon);
  return stand_in_.dir();
}

void Supervisor::launch(DaemonId daemon, Supervised& entry, Instant now) {
  const Spelling& spelling = kSpellings.at(raw(daemon.kind));
  entry.start = now;
  try {
    const Path dir = prepare_start(daemon, entry);
    std::vector<std::string> argv = {
        cluster::own_executable(),    std::string(spelling.command), "--dir", dir,
        std::string(spelling.option), std::to_string(daemon.index)};
    cluster::ChildOptions options{.output = entry.output, .own_session = true, .die_with_parent = false};
    const cluster::DeviceConfig* device = device_of(config_, daemon);
    if (const auto memory = device != nullptr ? entry.memory.in_place_of(*device) : std::nullopt) {
      argv.insert(argv.end(), {"--memory-fd", std::to_string(*memory)});
      options.keep = {*memory};
    }
    entry.child = cluster::Child(argv, options);
    pids_.processes[daemon] = cluster::Process::of(entry.child->pid());
    publish(pids_);
  } catch (const std::system_error& error) {
    if (phase_ != Phase::kRunning) {
      entry.start = Instant::max();
      throw;
    }
    disk_.say(spdlog::level::err, fmt::format("{}: {}", name_of(daemon), error.what()));
    if (!entry.child) postpone(entry, now);
  }
}

void Supervisor::ended(DaemonId daemon, Supervised& entry, int status, Instant now) {
  entry.child.reset();
  if (phase_ != Phase::kRunning && status != 0 && status < kSignalled) {
    entry.start = Instant::max();
    throw std::runtime_error(fmt::format("{} could not start; {} ends:\n{}", name_of(daemon),
                                         entry.output.string(), last_line(entry.output)));
  }
  disk_.say(spdlog::level::warn,
            fmt::format("{} ended with status {}; restarting it", name_of(daemon), status));
  postpone(entry, now);
}

void Supervisor::postpone(Supervised& entry, Instant now) {
  entry.backoff =
      now - entry.start >= kSteady ? 0s : std::clamp(2 * entry.backoff, kFirstBackoff, kLongestBackoff);
  entry.start = now + entry.backoff;
}

}  // namespace tenure::supervisor
