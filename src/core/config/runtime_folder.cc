#include "core/config/runtime_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "core/base/text.h"
#include "core/config/address.h"
#include "core/config/keeper_file.h"
#include "core/config/keys.h"
#include "core/config/pids.h"

namespace tenure::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTmpfs = "/dev/shm";
constexpr std::string_view kPrefix = "tenure-";
constexpr std::string_view kMemoryMagic = "TENUREM\n";
constexpr std::string_view kPortsFile = "ports";
constexpr std::string_view kPortsFormat = "tenure-ports-1";
// Two notes that name each other's folder.
constexpr std::string_view kRuntimeNote = ".runtime";
constexpr std::string_view kHomeNote = "home";
constexpr std::string_view kPlaceSuffix = ".place";  // of a note that names a device's memory
constexpr std::string_view kNoteFormat = "tenure-path-1 ";
constexpr Duration kPickerPatience = 5s;
constexpr unsigned kFirstPort = 10'240;  // browsers refuse some lower ones
constexpr unsigned kPorts = 65'536 - kFirstPort;

bool can_listen(unsigned port) {
  const Fd probe(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// A device locks its memory, and an agent a file in its run folder.
void refuse_if_locked(const Path& file) {
  if (!exists(file) || lock_within(2s, open_file(file, O_RDONLY), LOCK_SH, file)) return;
  const bool by_agent = file.filename() == kAgentLockFile;
  throw std::runtime_error(fmt::format("a `tenure {}` that was started by itself still serves {}",
                                       by_agent ? "agent" : "pool",
                                       (by_agent ? file.parent_path() : file).string()));
}

void refuse_if_running(const Config& config) {
  for (const DeviceConfig& device : config.devices) refuse_if_locked(device.memory);
  for (const HostConfig& host : config.hosts) refuse_if_locked(host.run / kAgentLockFile);
  // cluster.toml may be spoilt, or no longer list what runs.
  std::error_code missing;
  for (const Path& entry : fs::directory_iterator(default_runtime_folder(config.dir), missing)) {
    refuse_if_locked(entry.extension() == ".memory" ? entry : entry / kAgentLockFile);
  }
}

Path hashed(const Path& dir) {
  return Path(kTmpfs) / fmt::format("{}{:016x}", kPrefix, be64toh(fingerprint(dir.native())));
}

// Empty if it is none.
Path parse_note(const std::string& text) {
  if (!text.starts_with(kNoteFormat) || !text.ends_with('\n')) return {};
  return text.substr(kNoteFormat.size(), text.size() - kNoteFormat.size() - 1);
}

Path read_note(const Path& file) {
  std::error_code unreadable;
  std::string text;
  if (is_regular_file(file, unreadable)) std::getline(std::ifstream(file), text, '\0');
  return parse_note(text);
}

void write_note(const Path& file, const Path& path) {
  if (read_note(file) == path) return;
  replace_file(file, fmt::format("{}{}\n", kNoteFormat, path.string()));
  permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);  // for workers
}

// As when `dir` is a copy of a running cluster's folder, or stands where that folder once did.
bool is_anothers(const Path& runtime, const Path& dir) {
  const Path home = home_of(runtime, Accounts::owning({runtime}));
  std::error_code gone;
  return !home.empty() && home != dir && !equivalent(home, dir, gone) &&
         read_note(home / kRuntimeNote) == runtime;
}

std::vector<Path> runtime_folders() {
  std::vector<Path> folders;
  for (const Path& entry : fs::directory_iterator(kTmpfs)) {
    std::error_code unreadable;
    if (entry.filename().string().starts_with(kPrefix) && is_regular_file(entry / kPortsFile, unreadable)) {
      folders.push_back(entry);
    }
  }
  return folders;
}

bool reserves_a_device(const Path& runtime, const Config& config) {
  const std::set<unsigned> ports = read_ports(runtime / kPortsFile);
  return std::ranges::any_of(in_pool(config.devices), [&](unsigned index) {
    return ports.contains(parse_address(config.devices[index].listen).port);
  });
}

}  // namespace

Accounts accounts_of(const Path& dir) {
  return Accounts::owning({dir, dir / kConfigFile, dir / "keys", dir / kRuntimeNote});
}

Path default_runtime_folder(const Path& dir) {
  Path runtime = read_note(dir / kRuntimeNote);
  // `down` removes this folder, so a note may name no other kind.
  const bool sound = runtime.parent_path() == kTmpfs && runtime.filename().string().starts_with(kPrefix);
  if (!sound || home_of(runtime, accounts_of(dir)).empty() || is_anothers(runtime, dir))
    runtime = hashed(dir);
  while (is_anothers(runtime, dir)) runtime = hashed(runtime);
  return runtime;
}

void list_memory(const Config& config, unsigned index, const Path& runtime) try {
  const Path note = runtime / fmt::format("device-{}{}", index, kPlaceSuffix);
  const Path& memory = config.device(index).memory;
  if (memory.parent_path() == runtime && memory.extension() == ".memory") {
    remove(note);
  } else if (read_note(note) != memory) {
    make_runtime_folder({.dir = config.dir, .runtime = runtime});
    write_note(note, memory);
  }
} catch (const std::runtime_error&) {  // it then counts as any other program
}

std::vector<ListedMemory> own_memories_on_machine() {
  const Accounts own = Accounts::owning({});
  std::vector<ListedMemory> listed;
  std::error_code gone;
  for (fs::directory_iterator folder(kTmpfs, gone), end; folder != end; folder.increment(gone)) {
    if (!folder->path().filename().string().starts_with(kPrefix) || !own.has(*folder)) continue;
    for (fs::directory_iterator entry(*folder, gone); entry != end; entry.increment(gone)) {
      Path file = *entry;
      if (file.extension() == kPlaceSuffix) {
        file = parse_note(own.read(file).value_or(""));
      } else if (file.extension() != ".memory") {
        continue;
      }
      if (is_regular_file(file, gone)) listed.push_back({*folder, std::move(file)});
    }
  }
  return listed;
}

void tie_runtime_folder(const Path& dir, const Path& runtime) {
  write_note(runtime / kHomeNote, dir);
  write_note(dir / kRuntimeNote, runtime);
}

void report_move(const Path& dir) try {
  const Path runtime = default_runtime_folder(dir);
  const Accounts accounts = accounts_of(dir);
  const Path home = home_of(runtime, accounts);
  if (home.empty() || home == dir) return;
  if (exists(home / kConfigFile) && default_runtime_folder(home) == runtime) return;
  if (read_pids_in(runtime, accounts).supervisor()) write_note(runtime / kHomeNote, dir);
} catch (const std::runtime_error&) {  // as for a worker of another user
}

Path home_of(const Path& runtime, const Accounts& accounts) {
  return parse_note(accounts.read(runtime / kHomeNote).value_or(""));
}

bool is_in_use(const Path& runtime) {
  std::error_code missing;
  for (const Path& entry : fs::directory_iterator(runtime, missing)) {
    if (entry.extension() == ".memory") return true;
  }
  return std::ranges::any_of(read_pids_in(runtime, Accounts::owning({runtime})).processes,
                             [](const auto& entry) { return entry.second.alive(); });
}

void refuse_to_displace(const Config& config) {
  const Path own = default_runtime_folder(config.dir);
  accounts_of(config.dir).find(config.runtime);
  for (const Path& runtime : runtime_folders()) {
    const bool same_ports = reserves_a_device(runtime, config);
    if (runtime != own && same_ports && is_in_use(runtime)) {
      throw std::runtime_error(fmt::format(
          "the cluster in {0} has the same ports, as if this folder were a copy of it: stop it with `tenure "
          "down --dir {0}`, or make a new cluster in an empty folder",
          home_of(runtime, Accounts::owning({runtime})).string()));
    }
    if (runtime == own && !same_ports && read_note(config.dir / kRuntimeNote) != own && is_in_use(own)) {
      throw std::runtime_error(fmt::format(
          "another cluster that was in {} still has its memory or its daemons: run `tenure up` where its "
          "folder is now, or end its claims with `tenure down`",
          config.dir.string()));
    }
  }
  const Pids pids = read_pids(config.dir);
  for (const unsigned index : in_pool(config.devices)) {
    if (!pids.device(index)) refuse_if_locked(config.devices[index].memory);
  }
  for (const HostConfig& host : config.hosts) {
    if (!pids.agent(host.head)) refuse_if_locked(host.run / kAgentLockFile);
  }
}

std::set<unsigned> read_ports(const Path& file) {
  std::set<unsigned> ports;
  std::ifstream words(file);
  // The first line is skipped if it is a version: whichever it is, a number is best avoided.
  for (std::string word; words >> word;) {
    if (const auto port = parse_number<unsigned>(word)) ports.insert(*port);
  }
  return ports;
}

void make_runtime_folder(const Config& config) {
  const std::string what = "cannot make " + config.runtime.string();
  create_directories(config.runtime.parent_path());
  if (mkdir(config.runtime.c_str(), 0755) != 0 && errno != EEXIST) throw_errno(what);
  if (!accounts_of(config.dir).find(config.runtime)) throw_errno(what);
  try {
    if (config.runtime == default_runtime_folder(config.dir)) tie_runtime_folder(config.dir, config.runtime);
  } catch (const std::system_error&) {  // a daemon must start in a folder that is full or read-only
  }
}

void remove_memory(const DeviceConfig& device) {
  if (!is_regular_file(device.memory)) return;
  std::string magic(kMemoryMagic.size(), '\0');
  std::ifstream(device.memory).read(magic.data(), std::ssize(magic));
  if (magic == kMemoryMagic || is_empty(device.memory)) remove(device.memory);
}

bool release_retired_memory(const Config& config, unsigned index) {
  const DeviceConfig& device = config.devices.at(index);
  const bool inherited = std::ranges::any_of(in_pool(config.devices), [&](unsigned other) {
    return config.devices[other].memory == device.memory &&
           parse_address(config.devices[other].address).host == parse_address(device.address).host;
  });
  if (inherited || !exists(device.memory)) return false;
  accounts_of(config.dir).find(config.runtime);
  refuse_if_locked(device.memory);
  remove_memory(device);
  return !exists(device.memory);
}

void release_memory(const Config& config) {
  for (const Path& folder : {config.runtime, default_runtime_folder(config.dir)})
    accounts_of(config.dir).find(folder);
  refuse_if_running(config);
  for (const DeviceConfig& device : config.devices) {
    remove_memory(device);
    if (is_socket(device.ring_socket)) remove(device.ring_socket);
  }
  for (const HostConfig& host : config.hosts) {
    // Every host of a deployment has the same socket's name, so this one may be another folder's agent's.
    if (!exists(host.run)) continue;
    // The host's cache service ends when its socket goes.
    for (const Path& socket : {host.socket, keeper_file(host.socket, "sock")}) {
      if (is_socket(socket)) remove(socket);
    }
  }
  // Only this one is known to hold nothing of anyone else's.
  const Path folder = default_runtime_folder(config.dir);
  // Keepers remove their own files meanwhile, and their users may start the next.
  const auto is_settled = [&] {
    std::error_code error;
    remove_all(folder, error);
    return error != std::errc::no_such_file_or_directory && error != std::errc::directory_not_empty;
  };
  poll_until(10s, 1ms, is_settled);
  remove_all(folder);  // which says why, if it cannot
  std::error_code harmless;
  remove(config.dir / kRuntimeNote, harmless);
  remove_spare_pids(config.dir);
}

PortPicker::PortPicker() : lock_(open_file(kTmpfs, O_RDONLY)) {
  // Any user can hold this lock for ever. Without it, two pickers seldom draw the same port.
  lock_within(kPickerPatience, lock_, LOCK_EX, kTmpfs);
  for (const Path& runtime : runtime_folders()) taken_.merge(read_ports(runtime / kPortsFile));
}

std::string PortPicker::pick() {
  unsigned outgoing_first = 32'768;
  unsigned outgoing_last = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> outgoing_first >> outgoing_last;
  // Some machines give every port to outgoing connections; there, any free one has to do.
  for (const bool choosy : {true, false}) {
    for (unsigned attempt = 0; attempt < kPorts; ++attempt) {
      const unsigned port = kFirstPort + randombytes_uniform(kPorts);
      if (choosy && port >= outgoing_first && port <= outgoing_last) continue;
      if (taken_.insert(port).second && can_listen(port)) return fmt::format("127.0.0.1:{}", port);
    }
  }
  throw std::runtime_error("no loopback port is free: stop some clusters with `tenure down`");
}

void PortPicker::reserve(const Config& config) {
  std::vector<std::string> addresses;
  for (const DeviceConfig& device : config.devices) {
    addresses.insert(addresses.end(), {device.listen, device.http});
  }
  for (const ManagerConfig& manager : config.managers) addresses.push_back(manager.http);
  for (const HostConfig& host : config.hosts) addresses.push_back(host.http);
  Config at_default{.dir = config.dir, .runtime = default_runtime_folder(config.dir)};
  make_runtime_folder(at_default);
  std::ofstream ports(at_default.runtime / kPortsFile);
  ports << kPortsFormat << '\n';
  for (const std::string& address : addresses) {
    if (address.empty()) continue;
    const unsigned port = parse_address(address).port;
    taken_.insert(port);
    ports << port << '\n';
  }
}

}  // namespace tenure::cluster
