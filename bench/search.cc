#include "bench/search.h"

#include <fmt/core.h>

#include <cmath>

namespace tenure::bench {
namespace {

constexpr double kLimitUs = 1000;
constexpr double kFirstRate = 200000;  // if the workload names none
constexpr double kLowestRate = 1000;
constexpr double kHighestRate = 1e9;
constexpr double kResolution = 1.05;

// Skipped releases are not operations, so a little of the rate may be missing.
bool passes(const Json& total, double rate) {
  return total["claim_us"]["p99"] < kLimitUs && total["ops_per_s"] > 0.9 * rate;
}

}  // namespace

Json search_rate(Workload workload, double seconds, const Trial& trial) {
  if (workload.replays) {
    throw std::invalid_argument("--search needs a workload with phases; a trace has no rate to vary");
  }
  workload.faults.clear();
  workload.phases.resize(1);
  Phase& phase = workload.phases[0];
  phase.seconds = seconds;
  if (phase.rate <= 0) phase.rate = kFirstRate;

  Json best;
  Json trials = Json::array();
  double low = 0;   // passed
  double high = 0;  // failed
  for (;;) {
    const Json report = trial(workload);
    const Json& total = report["total"];
    const bool held = report["promises_held"];
    const bool passed = held && passes(total, phase.rate);
    fmt::print("{:>10.0f}/s asked, {:>10.0f}/s served, claim p99 {:>10.0f} us: {}\n", phase.rate,
               total["ops_per_s"].get<double>(), total["claim_us"]["p99"].get<double>(),
               passed ? "pass" : "fail");
    std::fflush(stdout);
    trials.push_back({{"rate", phase.rate},
                      {"ops_per_s", total["ops_per_s"]},
                      {"claim_us", total["claim_us"]},
                      {"passed", passed}});
    if (passed || low == 0 || !held) best = report;
    (passed ? low : high) = phase.rate;

    phase.rate = std::round(high == 0 ? low * 2 : low == 0 ? high / 2 : std::sqrt(low * high));
    if (!held || (high > 0 && high <= low * kResolution) || phase.rate < kLowestRate ||
        phase.rate > kHighestRate) {
      break;
    }
  }
  best["search"] = {{"highest_rate", low}, {"trials", trials}};
  return best;
}

}  // namespace tenure::bench
