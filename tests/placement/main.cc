// Prints what a workload's claims cost in round trips, on a simulated clock.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "tests/placement/play.h"

namespace tenure::placement {
namespace {

double ratio(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
}

// The 50th, 99th and 99.9th percentiles in round trips, and the share that took more than one.
std::string spread(const Times& times, Duration round_trip) {
  const auto trips = [&](double part) { return in_seconds(times.percentile(part)) / in_seconds(round_trip); };
  const auto slow = times.end() - std::ranges::upper_bound(times, round_trip);
  return fmt::format("{:.1f}/{:.1f}/{:.1f} ({:.1f}%>1)", trips(0.5), trips(0.99), trips(0.999),
                     100 * ratio(slow, times.size()));
}

void print(const bench::Workload& workload, const PhaseFigures& phase, Duration round_trip) {
  fmt::print(
      "{}: held {:.2f}% ({:.2f}% on average, {:.2f}% at least), the last host {:.2f} of an even share, {} "
      "blocks asked back, {:.2f} requests and {:.2f} packets an "
      "operation, {:.2f}% of CASes missed, {} "
      "unanswered\n",
      phase.name, 100 * phase.held, 100 * phase.held_contested, 100 * phase.least_held, phase.last_host_held,
      phase.given, ratio(phase.requests, phase.operations), ratio(phase.packets, phase.operations),
      100 * phase.missed, phase.unanswered);
  for (size_t index = 0; index < phase.kinds.size(); ++index) {
    const KindFigures& kind = phase.kinds[index];
    fmt::print("  {}: {} granted {}", workload.kinds[index].name, kind.grants.size(),
               spread(kind.grants, round_trip));
    fmt::print(", {} in time", kind.grants.within(100ms));
    if (!kind.refusals.empty())
      fmt::print(", {} refused {}", kind.refusals.size(), spread(kind.refusals, round_trip));
    if (kind.refused_with_room > 0) fmt::print(", {} of them with room", kind.refused_with_room);
    if (kind.timeouts > 0) fmt::print(", {} timed out", kind.timeouts);
    fmt::print("\n");
  }
}

int run(int argc, char** argv) {
  std::string file;
  unsigned microseconds = 0;
  unsigned lag_ms = 0;
  double most_seconds = 1e9;
  unsigned pause_ms = 0;
  uint64_t ailing = 1;
  unsigned stall_ms = 60;
  unsigned divisor = 1;
  std::optional<uint64_t> seed;
  bool replace = false;
  Conditions conditions;
  CLI::App app("Plays a workload against real workers and devices on a simulated clock");
  app.add_option("workload", file)->required();
  app.add_option("microseconds", microseconds, "The round trip")->required()->check(CLI::PositiveNumber);
  app.add_option("seconds", most_seconds, "The longest that a phase lasts");
  app.add_option("--packets", conditions.packets_per_second,
                 "That each device serves in a second. By default nothing queues");
  app.add_option("--slowdown", conditions.slowdown, "How many times longer the last device takes");
  app.add_flag("!--no-manager", conditions.manager, "No shares bind, and claims race for the last blocks");
  app.add_flag("--replace", replace, "Kinds that evict when refused pass evict= to each claim instead");
  app.add_flag("--reserve", conditions.reserves, "Claims that pass evict= are takes");
  app.add_option("--shared-packets", conditions.shared_packets_per_second,
                 "That all workers together can send in a second");
  app.add_option("--lag", lag_ms, "Milliseconds by which the first device lags, in the phase \"ailing\"");
  app.add_option("--loss", conditions.ailment.loss, "The part of its packets that are lost then")
      ->check(CLI::Range(0.0, 0.5));
  app.add_option("--choke", conditions.ailment.slowdown, "How many times longer it takes for each then");
  app.add_option("--pause", pause_ms, "For how many milliseconds in each 100 it is paused then");
  app.add_option("--ailing", ailing, "A bit for each device that ails so, in place of the first");
  app.add_option("--stall", stall_ms, "The most milliseconds for which a machine stands still");
  app.add_option("--stolen", conditions.stalls.part, "The part of the time for which each does")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("--one-core", conditions.devices_share_a_core, "--packets is for all devices together");
  app.add_option("--divide", divisor, "Divides the pool, the hosts and all rates")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", seed, "In place of the workload's");
  CLI11_PARSE(app, argc, argv);

  conditions.ailment.lag = 1ms * lag_ms;
  conditions.ailment.pause = 1ms * pause_ms;
  conditions.ailment.devices = ailing;
  conditions.stalls.longest = 1ms * stall_ms;
  conditions.round_trip = 1us * microseconds;
  bench::Workload workload = divided(bench::load_workload(file), divisor);
  workload.seed = seed.value_or(workload.seed);
  for (bench::Phase& phase : workload.phases) phase.seconds = std::min(phase.seconds, most_seconds);
  for (bench::Kind& kind : workload.kinds) {
    if (replace && kind.when_refused == bench::WhenRefused::kEvict)
      kind.when_refused = bench::WhenRefused::kReplace;
  }
  play(workload, conditions, [&](const PhaseFigures& phase) {
    print(workload, phase, conditions.round_trip);
    std::ignore = std::fflush(stdout);
  });
  return 0;
}

}  // namespace
}  // namespace tenure::placement

int main(int argc, char** argv) try {
  return tenure::placement::run(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
