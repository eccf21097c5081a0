#include "bench/cores.h"

#include <fmt/core.h>

#include "core/base/system.h"

namespace tenure::bench {
namespace {

constexpr unsigned kFewestToDivide = 16;

// As the program began, since a run then confines itself to some of them.
const cpu_set_t& all_cores() {
  static const cpu_set_t kCores = [] {
    cpu_set_t cores;
    checked(sched_getaffinity(0, sizeof cores, &cores), "cannot list the cores");
    return cores;
  }();
  return kCores;
}

unsigned count() { return CPU_COUNT(&all_cores()); }

cpu_set_t take(cpu_set_t& from, unsigned wanted) {
  cpu_set_t taken{};
  for (int core = 0; wanted > 0; ++core) {
    if (!CPU_ISSET(core, &from)) continue;
    CPU_CLR(core, &from);
    CPU_SET(core, &taken);
    --wanted;
  }
  return taken;
}

}  // namespace

unsigned default_server_cores() { return count() >= kFewestToDivide ? count() * 5 / 16 : 0; }

unsigned default_light_cores() { return count() >= kFewestToDivide ? count() / 8 : 0; }

Cores divide_cores(unsigned for_servers, unsigned for_light_hosts) {
  if (uint64_t{for_servers} + for_light_hosts >= count()) {
    throw std::invalid_argument(fmt::format("--server-cores{} must leave some of the {} cores to the hosts",
                                            for_light_hosts > 0 ? " and --light-cores" : "", count()));
  }
  Cores cores{.others = all_cores()};
  cores.servers = take(cores.others, for_servers);
  cores.light_hosts = take(cores.others, for_light_hosts);
  if (for_servers == 0) cores.servers = cores.others;
  if (for_light_hosts == 0) cores.light_hosts = cores.others;
  return cores;
}

}  // namespace tenure::bench
