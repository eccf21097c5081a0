// What each daemon serves at its `http` address. Each call is made on the daemon's loop, and serves until its
// result is destroyed, which must come before the arguments are. With no address it does nothing.
#pragma once

#include "core/config/config.h"
#include "core/net/loop.h"

namespace tenure::agent {
class Daemon;
}
namespace tenure::manager {
class Manager;
}
namespace tenure::server {
class Server;
}

namespace tenure::monitor {

using Monitor = std::shared_ptr<void>;

Monitor monitor_device(const cluster::Config& config, unsigned index, const server::Server& server);
Monitor monitor_manager(net::Loop& loop, const cluster::Config& config, unsigned index,
                        const manager::Manager& manager, std::function<std::string()> problem);
Monitor monitor_agent(net::Loop& loop, const cluster::Config& config, Head head, const agent::Daemon& daemon);

}  // namespace tenure::monitor
