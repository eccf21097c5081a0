#include "daemons/agent/run_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <set>

#include "client/agent_link/life_lock.h"
#include "client/agent_link/messages.h"
#include "core/config/config.h"

namespace tenure::agent {
namespace {

constexpr int kStateVersion = 1;
constexpr std::string_view kStateFile = "state.json";
constexpr std::string_view kLockPrefix = "worker-";

template <typename Unit>
Unit below(const Json& number, uint64_t limit) {
  if (number.get<uint64_t>() >= limit) {
    throw std::runtime_error(fmt::format("{} is out of range", dump(number)));
  }
  return number;
}

control::Site site_of(const Json& site) {
  const BlockSpan range{site.at("first_block"), site.at("blocks")};
  return {{site.at("address"), site.at("ring_socket"), range}, range.first, range.blocks, site.at("removed")};
}

Json format_site(const control::Site& site) {
  return {{"address", site.endpoint.address},
          {"ring_socket", site.endpoint.ring_socket},
          {"first_block", site.first_block},
          {"blocks", site.blocks},
          {"removed", site.removed}};
}

State state_of(const Json& file) {
  State state{.outranked = file.value("outranked", false)};
  for (const Json& worker : file.at("workers")) {
    state.members[below<Slot>(worker.at("slot"), kMaxSlots)] = {worker.at("use"), worker.at("name"),
                                                                worker.at("version")};
  }
  for (const Json& device : file.at("devices")) {
    Attachment& attachment = state.attachments[below<DeviceIndex>(device.at("index"), kMaxDevices)];
    attachment = {device.at("id"), device.at("incarnation"), device.at("nonce"), device.at("served")};
    for (const Json& seat : device.at("seats")) {
      attachment.seats[below<Slot>(seat.at("slot"), kMaxSlots)] = {seat.at("use"), seat.at("epoch")};
    }
    if (device.contains("site")) attachment.site = site_of(device.at("site"));
  }
  return state;
}

Fd lock_folder(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  Fd lock = open_file(folder / cluster::kAgentLockFile, O_RDWR | O_CREAT);
  if (!lock_within(1s, lock, LOCK_EX, folder)) {
    throw std::runtime_error(fmt::format("another agent is running in {}; stop it first", folder.string()));
  }
  return lock;
}

}  // namespace

std::string format_state(const State& state, Head head, std::string_view boot) {
  Json workers = Json::array();
  for (const auto& [slot, member] : state.members) {
    workers.push_back(
        {{"slot", slot}, {"use", member.use}, {"name", member.name}, {"version", member.version}});
  }
  Json devices = Json::array();
  for (const auto& [index, attachment] : state.attachments) {
    Json seats = Json::array();
    for (const auto& [slot, seat] : attachment.seats) {
      seats.push_back({{"slot", slot}, {"use", seat.use}, {"epoch", seat.epoch}});
    }
    devices.push_back({{"index", index},
                       {"id", attachment.device},
                       {"incarnation", attachment.incarnation},
                       {"nonce", attachment.nonce},
                       {"served", attachment.served},
                       {"seats", std::move(seats)}});
    if (attachment.site) devices.back()["site"] = format_site(*attachment.site);
  }
  Json file = {
      {"version", kStateVersion}, {"boot", boot}, {"head", head}, {"workers", workers}, {"devices", devices}};
  if (state.outranked) file["outranked"] = true;
  return dump(file);
}

State parse_state(std::string_view text, Head head, std::string_view boot) {
  // Saves are atomic, so only a power loss can leave a torn file, and a boot has followed that.
  const Json file = Json::parse(text, nullptr, false);
  try {
    if (file.is_discarded() || file.at("boot") != boot || file.at("head") != raw(head)) return {};
    if (file.at("version") != kStateVersion) {
      throw std::runtime_error(fmt::format("it is of version {}, and this program reads version {}",
                                           dump(file.at("version")), kStateVersion));
    }
    return state_of(file);
  } catch (const Json::exception& error) {
    throw std::runtime_error(error.what());
  }
}

RunFolder::RunFolder(std::filesystem::path folder, Head head)
    : folder_(std::move(folder)),
      head_(head),
      boot_(boot_id().substr(0, 36)),
      own_lock_(lock_folder(folder_)),
      permits_(open_file(folder_ / "permits", O_RDWR | O_CREAT)) {}

State RunFolder::load() {
  const std::filesystem::path file = folder_ / kStateFile;
  State state;
  try {
    if (std::filesystem::exists(file)) state = parse_state(read_file(file), head_, boot_);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot resume from {}: {}. Remove it, and the agent goes by its workers' files",
                    file.string(), error.what()));
  }
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    std::error_code missing;
    if (file_size(testimony_path(slot), missing) == sizeof(Testimonies)) open_testimonies(slot);
  }
  std::set<Use> strangers;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(folder_)) {
    const std::string name = path.filename();
    if (!name.starts_with(kLockPrefix)) continue;
    const Use use{std::strtoull(name.c_str() + kLockPrefix.size(), nullptr, 16)};
    if (path != lock_path(use)) continue;
    locks_[use].file = open_file(path, O_RDWR);
    strangers.insert(use);
    if (is_locked(use)) state.merge(read_part(use));
  }
  for (const auto& [slot, member] : state.members) strangers.erase(member.use);
  for (const Use use : strangers) remove_lock(use);
  for (auto& [index, attachment] : state.attachments) {
    std::erase_if(attachment.seats, [this](const auto& seat) { return !locks_.contains(seat.second.use); });
  }
  return state;
}

// The worker can write to the file too, so whatever is not its own part counts for nothing.
State RunFolder::read_part(Use use) const {
  try {
    const State part = parse_state(read_file(lock_path(use)), head_, boot_);
    const bool own = part.members.size() == 1 && part.members.begin()->second.use == use;
    return own ? part : State();
  } catch (const std::runtime_error&) {
    return {};
  }
}

// No fsync: the state need only outlive this process, and a wait for the disk would hold up the beats.
void RunFolder::save(const State& state) {
  const std::filesystem::path draft = folder_ / "state.new";
  write_all(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC), format_state(state, head_, boot_), draft);
  std::filesystem::rename(draft, folder_ / kStateFile);
  for (const auto& [slot, member] : state.members) {
    const auto lock = locks_.find(member.use);
    State part = state.part_of(slot);
    if (lock == locks_.end() || lock->second.part == part) continue;
    const Fd& file = lock->second.file;
    checked(ftruncate(file.get(), 0), "cannot empty a worker's file");
    checked(lseek(file.get(), 0, SEEK_SET), "cannot rewind a worker's file");
    write_all(file, format_state(part, head_, boot_), lock_path(member.use));
    lock->second.part = std::move(part);
  }
}

bool RunFolder::is_gone() const { return is_unlinked(own_lock_); }

void RunFolder::restore(const State& state) {
  own_lock_ = lock_folder(folder_);
  save(state);
}

std::string RunFolder::problem(const State& state) const {
  // A join writes the worker's files and a new copy of the state.
  constexpr uint64_t kNeeded = 4;
  const std::string folder = folder_.string();
  if (is_gone())
    return fmt::format("no worker can join, because {} was removed; read the agent's output", folder);
  if (struct statvfs room{};
      fstatvfs(own_lock_.get(), &room) == 0 &&
      ((room.f_blocks != 0 && room.f_bavail < kNeeded) || (room.f_files != 0 && room.f_favail < kNeeded))) {
    return fmt::format("no worker can join, because the file system of {} is full; make room there", folder);
  }
  const auto exposed = std::ranges::count_if(state.members, [this](const auto& entry) {
    const auto lock = locks_.find(entry.second.use);
    return lock != locks_.end() && is_unlinked(lock->second.file);
  });
  if (exposed == 0) return "";
  return fmt::format(
      "the file of each of {} workers was removed from {}, so a restart of the agent would cost them their "
      "claims; restart those workers before the agent",
      exposed, folder);
}

std::filesystem::path RunFolder::lock_path(Use use) const {
  return folder_ / fmt::format("{}{:016x}", kLockPrefix, raw(use));
}

Fd RunFolder::make_lock(Use use) {
  Fd file = open_file(lock_path(use), O_RDWR | O_CREAT | O_EXCL);
  locks_[use].file = std::move(file);
  return open_file(lock_path(use), O_RDWR);
}

bool RunFolder::is_locked(Use use) const { return locks_.contains(use) && has_life_lock(file_of(use)); }

std::filesystem::path RunFolder::testimony_path(Slot slot) const {
  return folder_ / fmt::format("testimony-{}", raw(slot));
}

std::filesystem::path RunFolder::note_cache_socket(const std::filesystem::path& socket) const {
  const std::filesystem::path link = folder_ / "cache-socket";
  std::error_code failed;
  std::filesystem::path former = read_symlink(link, failed);
  if (former != socket) {
    remove(link, failed);
    create_symlink(socket, link, failed);
  }
  return former;
}

Fd RunFolder::open_testimonies(Slot slot) {
  Fd file = open_file(testimony_path(slot), O_RDWR | O_CREAT);
  errno = posix_fallocate(file.get(), 0, sizeof(Testimonies));
  if (errno != 0) throw_errno("cannot write " + testimony_path(slot).string());
  testimonies_[raw(slot)] = map_testimonies(file);
  return file;
}

void RunFolder::remove_lock(Use use) {
  if (locks_.erase(use) != 0) unlink(lock_path(use).c_str());
}

}  // namespace tenure::agent
