#include "device/server/pool.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <condition_variable>

#include "core/base/numa.h"
#include "core/config/keys.h"
#include "core/runtime/loan.h"

namespace tenure::server {
namespace {

constexpr Duration kTendInterval = 10ms;
constexpr uint64_t kMostReadyBytes = 64 << 20;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kLogHung = 10s;

Duration rest_after_saving(size_t records) {
  if (records >= 4096) return 0s;
  return records >= 256 ? 2ms : 10ms;
}

bool is_in_ram(const std::filesystem::path& file) {
  struct statfs system {};
  return statfs(file.c_str(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == HUGETLBFS_MAGIC);
}

// Calls `step` until stopped, resting after each call for as long as it says. A failure is reported once.
void repeat(const char* job, const std::stop_token& stop, const std::function<Duration()>& step,
            std::atomic<bool>& failing) {
  pthread_setname_np(pthread_self(), job);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (bool last = false; !last;) {
    last = stop.stop_requested();
    Duration rest = kRetryInterval;
    try {
      rest = step();
      if (failing.exchange(false)) spdlog::info("{}: working again", job);
    } catch (const std::exception& error) {
      if (!failing.exchange(true)) spdlog::error("{}: {}; trying again", job, error.what());
    }
    stopped.wait_for(lock, stop, rest, [] { return false; });
  }
}

}  // namespace

Pool::Pool(const PoolOptions& options)
    : last_writer_(log::last_writer(options.log, options.device.first_block, options.device.blocks)),
      clock_(resume_clock(device::kept_clock(options.device.memory), last_writer_)),
      server_(complete(options.server)),
      device_(complete(options), device_now()),
      log_(
          log::open_writer(options.log, device_.info(), options.log_bytes, clock_, options.check_log_folder)),
      memory_path_(options.removed_memory.value_or(options.device.memory)),
      ring_path_(options.server.ring_socket),
      memory_file_(open_file(options.device.memory, O_PATH)),
      tells_of_rollback_until_(options.was_rolled_back ? device_now() + 10min : DeviceTime()),
      service_({options.log, device_.info().id, [this](Head head) { server_.ring(head); },
                [this] { return problem(); }, settle_roots(options.server),
                [this] { return device_.traffic(); }, [this](Head head) { return device_.is_banned(head); }},
               device_now()),
      saver_([this](const std::stop_token& stop) { save_log(stop); }) {
  service_.note_seeds(options.device.members);
  if (!is_in_ram(memory_file()))
    spdlog::warn("{} is on neither tmpfs nor hugetlbfs; is its file system mounted?", memory_path_.string());
  options.before_serving(*this);
  device_.tend_capacity(device_now());
  tender_ = std::jthread([this](const std::stop_token& stop) { tend_memory(stop); });
  server_.start(*this);
}

// The log's thread outlasts the lanes, which may be waiting for it.
Pool::~Pool() { server_.stop(); }

DeviceTime Pool::execute(device::Lane lane, const device::Session& session, Op op, ByteView payload,
                         device::ReplyBuffer& reply, DeviceTime now) {
  const Identity& caller = session.identity;
  if (caller.purpose != Purpose::kService) [[likely]] {
    return device_.execute(lane, session, op, payload, reply, now);
  }
  // An agent's key may have been revoked since it connected.
  const Status standing =
      caller.role == Role::kWorker ? Status::kDenied : device_.admit(lane, caller, now).status;
  service_.execute(caller, standing, op, payload, reply, now);
  return now;
}

DeviceTime Pool::store(device::Lane lane, const device::Session& session, const Range& range,
                       std::span<const ByteView> bytes, device::ReplyBuffer& reply, DeviceTime now) {
  if (raw(range.address) >= info().blocks * kBlockBytes || range.length != size_of_all(bytes))
    return Backend::store(lane, session, range, bytes, reply, now);
  return device_.store(lane, session, range, bytes, reply, now);
}

void Pool::note_places(const std::filesystem::path& memory, const std::filesystem::path& ring_socket) {
  const auto differ = [](const auto& one, const auto& other) {
    std::error_code missing;
    return one != other && !equivalent(one, other, missing);
  };
  memory_is_elsewhere_ = differ(memory, memory_path_);
  memory_is_hidden_ = differ(memory_file(), memory_path_);
  rings_are_elsewhere_ = !ring_socket.empty() && differ(ring_socket, ring_path_);
}

std::string Pool::problem() const {
  if (log_is_failing_)
    return "it cannot write its log, so requests will wait; read its output, and mend its disk";
  if (Duration(log_unsaved_for_) > kLogHung) {
    return "its log's disk hangs, so requests will wait, and its hosts may seem silent; mend its disk";
  }
  if (log_->is_unreadable()) {
    return "its log was removed or spoilt, and it cannot make a new one; read its output, and make room on "
           "its disk, or restart it if its folder has moved";
  }
  if (log_->cannot_sync()) {
    return "it cannot sync its log, so a power loss would cost records, and requests will soon wait; read "
           "its output, and mend its disk";
  }
  if (struct stat file{}; fstat(memory_file_.get(), &file) == 0 && file.st_nlink == 0) {
    return fmt::format(
        "its memory, {}, was removed, so its claims last only until it stops, or under `tenure up` until "
        "that does; when they can be spared, make an empty file there and restart it",
        memory_path_.string());
  }
  if (memory_is_elsewhere_) {
    return fmt::format(
        "cluster.toml no longer has its memory at {}, so its next start would lose its claims; undo that "
        "edit, "
        "or restart it when they can be spared",
        memory_path_.string());
  }
  if (memory_is_hidden_) {
    return fmt::format(
        "{} no longer names its memory, so its next start would lose its claims; undo the mount or the move "
        "that hides it, or restart it when they can be spared",
        memory_path_.string());
  }
  if (rings_are_elsewhere_) {
    return "workers cannot connect, because cluster.toml gives it a ring socket that it did not start with; "
           "restart it";
  }
  if (std::error_code unreadable; !ring_path_.empty() && !is_socket(ring_path_, unreadable)) {
    return fmt::format(
        "workers cannot connect, because {} is gone and cannot be made; make room for it, or remove what is "
        "in its place",
        ring_path_.string());
  }
  if (server_.is_crowded()) {
    return "it has more connections than it can keep, so workers' calls are slow; raise its limit on open "
           "files";
  }
  if (device_now() >= tells_of_rollback_until_) return "";
  return "its memory had been put back to an older state, so it started again empty; never restore a device "
         "from a snapshot. This notice lapses after 10 minutes";
}

ServerOptions Pool::complete(ServerOptions server) {
  server.on_admitted = [this](const Identity& who, bool under_next_root) {
    // Only beats and polls tell which key a daemon has: a command can connect with a host's key too.
    if (who.purpose != Purpose::kWatch || who.role == Role::kWorker) return;
    if (who.role == Role::kAgent) device_.note_agents_root(who.head, under_next_root);
    service_.note_key(who, under_next_root);
  };
  return server;
}

std::vector<uint64_t> Pool::settle_roots(const ServerOptions& server) {
  const Key newest = server.next_root_key.value_or(server.root_key);
  // Copying a rotation's last files leaves the next root beside itself.
  const std::optional<Key> given = newest != server.root_key ? std::optional(server.root_key) : std::nullopt;
  const std::optional<Key> old = device_.keep_old_root(given, cluster::fingerprint(newest));
  if (old && !given) {
    spdlog::warn(
        "a live host still has its old key, so the old keys are still admitted; run `tenure keys rotate`");
  }
  server_.set_root_keys(old.value_or(newest), old ? std::optional(newest) : std::nullopt);
  if (!old) return {cluster::fingerprint(newest)};
  return {cluster::fingerprint(*old), cluster::fingerprint(newest)};
}

device::DeviceOptions Pool::complete(const PoolOptions& options) {
  device::DeviceOptions device = options.device;
  device.lanes = options.server.lanes.total();
  device.cores = options.server.lanes.cores;
  device.id_if_new = DeviceId{std::max<uint64_t>(1, read_as<uint64_t>(bytes_of(random_key())))};
  device.ring = [this](std::optional<Head> head) { server_.ring(head); };
  device.tell = std::bind_front(&Server::tell, &server_);
  device.call_sweepers = [this] { server_.call_sweepers(); };
  device.has_worker = std::bind_front(&Server::has_worker, &server_);
  device.memory_ready = std::min(kMostReadyBytes, device.blocks * kBlockBytes / 256);
  device.memory_left = [file = device.memory](uint64_t resident) {
    const uint64_t left = memory_left(MemoryLimit::kHard, counts_against_limits(file) ? resident : 0);
    const std::optional<LimitedGroup> nodes = bound_nodes(file);
    return nodes ? std::min(left, nodes->left(0)) : left;
  };
  device.milestone_key = options.server.root_key;
  device.clock = device_now;
  device.clock_origin = clock_.origin;
  if (last_writer_ && last_writer_->this_boot) device.logged_through = last_writer_->through;
  return device;
}

void Pool::save_log(const std::stop_token& stop) {
  repeat(
      "log", stop,
      [&] {
        size_t saved = 0;
        do {
          saved = device_.drain_log(*log_, device_now());
          log_unsaved_for_ = 0;
        } while (saved > 0 && stop.stop_requested());
        return rest_after_saving(saved);
      },
      log_is_failing_);
}

void Pool::tend_memory(const std::stop_token& stop) {
  std::atomic<bool> failing = false;
  repeat(
      "memory", stop, [&] { return device_.tend_memory(device_now()) ? 0s : kTendInterval; }, failing);
}

}  // namespace tenure::server
