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

}  // namespace

unsigned default_server_cores() { return count() >= kFewestToDivide ? count() * 5 / 16 : 0; }

std::optional<Cores> divide_cores(unsigned for_servers) {
  if (for_servers == 0) return std::nullopt;
  if (for_servers >= count()) {
    throw std::invalid_argument(
        fmt::format("--server-cores must leave some of the {} cores to the hosts", count()));
  }
  Cores cores{.others = all_cores()};
  for (int core = 0; for_servers > 0; ++core) {
    if (!CPU_ISSET(core, &cores.others)) continue;
    CPU_CLR(core, &cores.others);
    CPU_SET(core, &cores.servers);
    --for_servers;
  }
  return cores;
}

}  // namespace tenure::bench
