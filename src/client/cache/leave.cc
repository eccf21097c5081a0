#include "client/cache/leave.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/cache/host_socket.h"
#include "client/cache/index.h"
#include "client/cache/keeper_start.h"
#include "tenure/cache.h"

namespace tenure::cache {
namespace {

using Path = std::filesystem::path;

constexpr Duration kLookAgain = 50ms;
constexpr Duration kLeastPatience = 100ms;

// The agent need not run.
Path file_beside(cluster::AgentSocket socket, const char* suffix) {
  socket.path = weakly_canonical(socket.path);
  socket.check_folder();
  return keeper_file(socket.path, suffix);
}

// It starts a keeper if none runs, since the last one may have left its values to the next.
CacheStats ask_stats(const cluster::AgentSocket& socket, const Index& index, Instant end) {
  const auto left = [end] { return std::max(end - Instant::clock::now(), kLeastPatience); };
  const Interrupted never = [] { return false; };
  const KeeperRequest request{.verb = Verb::kStats, .index = index.header().id, .space = kNoNamespace};
  const auto link = reach_keeper(real_socket(socket).path, usual_keeper_command(), left(), never);
  return link->ask<CacheStats>(request, {}, left(), never)[0];
}

}  // namespace

Leaving leave(const cluster::AgentSocket& socket, Duration within) {
  const Instant end = Instant::clock::now() + within;
  const Path agent_socket = real_socket(socket).path;
  claim_keeper_stem(agent_socket);
  const auto open_index = [&] { return Index::open(keeper_file(agent_socket, "index")); };
  const Path mark = keeper_file(agent_socket, "leaving");
  // The counts so far are of an earlier drain, unless this goes on with that one.
  std::optional<uint32_t> earlier;
  if (const auto index = open_index(); index && !exists(mark) && !index->header().drains.is_leaving())
    earlier = index->header().drains.host_drains;
  if (!is_a_users_file(agent_socket, mark)) remove(mark);
  create_shared(agent_socket, mark);
  const Fd file = open_file(mark, O_RDWR | O_CREAT | O_NOFOLLOW);
  std::ignore = pwrite(file.get(), &within, sizeof within, 0);  // a full folder must not stop it

  Leaving outcome;
  poll_until(within, kLookAgain, [&] {
    outcome.obstacle.clear();
    const std::unique_ptr<Index> index = open_index();
    if (!index) return true;
    if (!exists(mark)) throw std::runtime_error("the cache stays: `tenure cache stay` was run meanwhile");
    try {
      const CacheStats stats = ask_stats(socket, *index, end);
      const DrainReport report = index->header().drains;
      if (report.host_drains != earlier && report.host_drains > 0) outcome.report = report;
      if (outcome.report && !report.is_leaving() && stats.values == 0) return true;
      outcome.obstacle = outcome.report ? "it waits for a device, another member's keeper or a writer"
                                        : "its keeper has not begun to leave";
    } catch (const std::runtime_error& error) {
      outcome.obstacle = error.what();  // the keeper may be restarting
    }
    return false;
  });
  return outcome;
}

Duration time_in_mark(const std::filesystem::path& mark) {
  const Fd file(open(mark.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  Duration within{};
  if (!file || pread(file.get(), &within, sizeof within, 0) != sizeof within) return kUsualTimeToLeave;
  return std::clamp<Duration>(within, 0s, 24h * 365);
}

bool stay(const cluster::AgentSocket& socket) {
  return exists(weakly_canonical(socket.path).parent_path()) && remove(file_beside(socket, "leaving"));
}

void dismiss_keeper(const cluster::AgentSocket& socket) { remove(file_beside(socket, "sock")); }

}  // namespace tenure::cache
