// `tenure manager`: a Manager with a real disk, clock and network.
#pragma once

#include "core/config/config.h"
#include "core/net/loop.h"

namespace tenure::manager {

class Manager;

// Starts what runs beside the manager, for as long as the result lives.
using Companion =
    std::function<std::shared_ptr<void>(net::Loop&, const Manager&, std::function<std::string()> problem)>;

// Returns on SIGTERM or SIGINT.
void run_daemon(const cluster::Config& config, unsigned index, const Companion& companion);

}  // namespace tenure::manager
