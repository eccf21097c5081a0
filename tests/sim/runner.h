// Runs seeds of a simulation, each in a process of its own so that a crash names its seed.
#pragma once

#include <CLI/App.hpp>

#include "scheduler.h"

namespace tenure::sim {

using Scenario = std::function<void(Scheduler&, uint64_t seed)>;

// Adds the options that choose seeds to those that `app` has, parses them all, and returns the exit code.
int run_seeds(CLI::App& app, int argc, char** argv, Scenario scenario);

}  // namespace tenure::sim
