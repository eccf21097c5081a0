#include "daemons/agent/keeper_starter.h"

#include <spdlog/spdlog.h>

#include "core/config/keeper_start.h"
#include "core/net/off_loop.h"

namespace tenure::agent {
namespace {

constexpr Duration kDetachesWithin = 30s;

}  // namespace

void KeeperStarter::start() {
  if (!attempt_.running()) attempt_ = attempt().in_background();
}

// Off the loop, since a slow disk must not hold up the beats.
Task<> KeeperStarter::attempt() {
  has_failed_ = false;
  Task<bool> starting = net::off_loop(loop_, [socket = agent_socket_] {
    return start_keeper({cluster::own_executable(), "cache"}, socket).wait_for(kDetachesWithin) == 0;
  });
  try {
    const bool has_started = co_await starting;
    has_failed_ = !has_started;
  } catch (const std::system_error& error) {
    has_failed_ = true;
    spdlog::warn("cannot start the cache's keeper: {}", error.what());
  }
}

}  // namespace tenure::agent
