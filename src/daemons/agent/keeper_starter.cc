#include "daemons/agent/keeper_starter.h"

#include <spdlog/spdlog.h>

#include "core/base/cgroup.h"
#include "core/config/keeper_start.h"
#include "core/net/off_loop.h"

namespace tenure::agent {
namespace {

constexpr Duration kDetachesWithin = 30s;
// A keeper with a full index takes 1.4 GiB.
constexpr uint64_t kLeastLimit = uint64_t{2} << 30;

// Returns what went wrong, if anything.
std::string run_command(const std::filesystem::path& agent_socket) try {
  // The keeper would be in the agent's control group, where the kernel kills whatever it likes for room.
  if (memory_limit(MemoryLimit::kAny) < kLeastLimit) {
    return "this agent's memory limit is below 2 GiB, which the cache's index may need. Run `tenure cache` "
           "as a "
           "service, or else its users try to start it";
  }
  if (start_keeper({cluster::own_executable(), "cache"}, agent_socket).wait_for(kDetachesWithin) == 0)
    return "";
  return "see " + keeper_file(agent_socket, "log").string();
} catch (const std::system_error& error) {
  return error.what();
}

}  // namespace

void KeeperStarter::start() {
  if (!attempt_.running()) attempt_ = attempt().in_background();
}

// Off the loop, since a slow disk must not hold up the beats.
Task<> KeeperStarter::attempt() {
  has_failed_ = false;
  Task<std::string> starting = net::off_loop(loop_, std::bind_front(run_command, agent_socket_));
  std::string failure;
  try {
    failure = co_await starting;
  } catch (const std::system_error& no_thread) {
    failure = no_thread.what();
  }
  has_failed_ = !failure.empty();
  if (has_failed_) spdlog::warn("cannot start the cache's keeper: {}", failure);
}

}  // namespace tenure::agent
