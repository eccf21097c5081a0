#include "core/base/numa.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bitset>
#include <fstream>

#include "core/base/system.h"

namespace tenure {
namespace {

using Nodes = std::bitset<1024>;  // as the kernel lays out its masks

// Reads a list such as "0-2,5".
Nodes nodes_in(std::istream&& list) {
  Nodes nodes;
  for (size_t first = 0; list >> first; list.ignore()) {
    size_t last = first;
    if (list.peek() == '-') list.ignore() >> last;
    for (; first <= last && first < nodes.size(); ++first) nodes.set(first);
  }
  return nodes;
}

Nodes cpuset(const std::filesystem::path& root) {
  std::ifstream status(root / "proc/self/status");
  for (std::string word; status >> word;) {
    if (word == "Mems_allowed_list:") return nodes_in(std::move(status));
  }
  return ~Nodes();
}

// Every other policy falls back on other nodes. A relative one counts the allowed nodes, and wraps around.
Nodes policy_for(const Mapping& file, const Nodes& allowed) {
  int mode = MPOL_DEFAULT;
  Nodes named;
  syscall(SYS_get_mempolicy, &mode, &named, named.size(), file.bytes().data(), MPOL_F_ADDR);
  if (mode == MPOL_DEFAULT) syscall(SYS_get_mempolicy, &mode, &named, named.size(), nullptr, 0);
  if ((mode & ~MPOL_MODE_FLAGS) != MPOL_BIND) return allowed;
  Nodes bound;
  for (size_t node = 0, rank = 0; node < allowed.size(); ++node) {
    if (!allowed[node]) continue;
    if ((mode & MPOL_F_RELATIVE_NODES) == 0) bound[node] = named[node];
    for (size_t at = rank++; (mode & MPOL_F_RELATIVE_NODES) != 0 && at < named.size(); at += allowed.count())
      bound[node] = bound[node] || named[at];
  }
  return bound.any() ? bound : allowed;
}

}  // namespace

std::optional<LimitedGroup> bound_nodes(const std::filesystem::path& file,
                                        const std::filesystem::path& root) {
  const std::filesystem::path folder = root / "sys/devices/system/node";
  const Nodes all = nodes_in(std::ifstream(folder / "has_memory"));
  if (all.count() < 2 || !counts_against_limits(file)) return std::nullopt;
  const Fd opened(open(file.c_str(), O_RDWR | O_CLOEXEC));
  const Nodes bound = policy_for(opened ? Mapping(opened, 1) : Mapping(), all & cpuset(root));
  if (bound == all) return std::nullopt;

  uint64_t size = 0;
  uint64_t left = 0;  // with the caches that the kernel drops when it needs room
  for (size_t node = 0; node < bound.size(); ++node) {
    if (!bound[node]) continue;
    std::ifstream counts(folder / fmt::format("node{}/meminfo", node));
    uint64_t kib = 0;
    for (std::string name; counts >> name;) {
      if (!name.ends_with(':') || !(counts >> kib)) continue;
      if (name == "MemTotal:") size += kib << 10;
      if (name == "MemFree:" || name.ends_with("ctive(file):") || name == "SReclaimable:") left += kib << 10;
    }
  }
  // No cgroup's id has the top bit.
  return LimitedGroup{std::hash<Nodes>()(bound) | uint64_t{1} << 63, size, size - std::min(size, left)};
}

}  // namespace tenure
