// tenure-cache-sim: the simulation of the cache, in which the product's programs run unchanged.
#include <sched.h>

#include <CLI/CLI.hpp>

#include "../runner.h"
#include "faults.h"
#include "guest.h"
#include "scenario.h"
#include "user.h"

extern "C" int tenure_main(int argc, char** argv) asm("__real_main");

namespace {

// Only one of a run's threads can run at a time, and waking it on another core would take far longer.
void stay_on_this_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

int run_guest(int argc, char** argv) {
  tenure::sim::guest::begin();
  return argv[1] == std::string_view("user") ? tenure::sim::use_cache(argv[2], std::stoul(argv[3]))
                                             : tenure_main(argc, argv);
}

}  // namespace

// The linker makes this the program's `main`, and leaves that of `tenure` to its children.
extern "C" int simulate(int argc, char** argv) asm("__wrap_main");
int simulate(int argc, char** argv) {
  if (argv[0] == std::string_view(tenure::sim::kGuestName)) return run_guest(argc, argv);
  std::vector<std::string> kinds;
  CLI::App app("Runs whole clusters and their caches' users under seeded faults.", "tenure-cache-sim");
  app.add_option("--faults", kinds, "Draw only from these")
      ->delimiter(',')
      ->check(CLI::IsMember(tenure::sim::Faults::kinds()));
  bool has_rules = false;
  bool has_tenants = false;
  bool judges_evictions = false;
  app.add_flag("--rules", has_rules, "Give the shared namespaces a limit, a floor and a greatest age");
  app.add_flag("--tenants", has_tenants,
               "See which values a limit or a floor keeps, also after any --faults");
  app.add_flag("--evictions", judges_evictions, "In place of faults, judge each victim and its cause");
  return tenure::sim::run_seeds(app, argc, argv, [&](tenure::sim::Scheduler& scheduler, uint64_t /*seed*/) {
    stay_on_this_core();
    if (judges_evictions) return tenure::sim::run_evictions_scenario(scheduler);
    has_tenants ? tenure::sim::run_tenants_scenario(scheduler, kinds)
                : tenure::sim::run_cache_scenario(scheduler, kinds, has_rules);
  });
}
