// Plays a workload's claims and releases against real workers, managers and devices, on a simulated clock.
// Nothing is written, and a seed repeats exactly.
#pragma once

#include "bench/workload.h"
#include "tests/placement/network.h"

namespace tenure::placement {

struct Conditions {
  Duration round_trip = 150us;
  unsigned packets_per_second = 0;  // that a device serves. With 0 nothing queues, and round trips never vary
  unsigned slowdown = 1;            // of the last device
  bool manager = true;
  bool reserves = false;                   // claims that pass `evict` are takes
  unsigned shared_packets_per_second = 0;  // that all workers together can send. 0 is no limit
  Ailment ailment{};                       // in the phase "ailing"
  Stalls stalls{};
  bool devices_share_a_core = false;  // so `packets_per_second` is for all of them
};

// Times, in order. A cache's grant is timed from its first try, over all its refusals and evictions.
struct Times : std::vector<Duration> {
  Duration percentile(double part) const {
    return empty() ? Duration{} : at(static_cast<size_t>(static_cast<double>(size()) * part));
  }
  size_t within(Duration time) const { return std::ranges::upper_bound(*this, time) - begin(); }
};

struct KindFigures {
  Times grants;
  Times refusals;
  uint64_t timeouts = 0;
  uint64_t refused_with_room = 0;  // while no program held over 1% of the pool
};

struct PhaseFigures {
  std::string name;
  std::vector<KindFigures> kinds;
  double held = 0;            // of the pool, at the end
  double held_contested = 0;  // on average, from the first refusal on
  double missed = 0;          // of the table's CASes
  double least_held = 1;
  double last_host_held = 0;  // of an even share, at the end
  BlockCount given = 0;       // back, by listeners
  uint64_t operations = 0;
  uint64_t requests = 0;
  uint64_t packets = 0;
  uint64_t unanswered = 0;  // claims, at the end
};

// With that part of the pool, the hosts and all rates, so that each worker's lot stays the same.
bench::Workload divided(bench::Workload workload, unsigned divisor);

// It first fills the pool to the first phase's targets, with no queues. Closed-loop phases are left out.
std::vector<PhaseFigures> play(
    bench::Workload workload, const Conditions& conditions,
    const std::function<void(const PhaseFigures&)>& ended = [](const PhaseFigures&) {});

}  // namespace tenure::placement
