// `tenure health`: whether anything needs an operator.
#include "control/pool/health.h"

#include <fmt/format.h>

#include <thread>

#include "core/config/deployment.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

// A host that was fenced a moment ago is about to rejoin, and a device that has just started has yet to hear
// from the others. So a problem counts only if it is still there after this long.
constexpr Duration kSettling = 1s;

std::vector<control::Problem> lasting_problems(Console& console) {
  for (const Instant began = Instant::clock::now();; std::this_thread::sleep_for(200ms)) {
    const control::Summary status = console.loop.run(control::read_summary(console.view));
    std::vector<control::Problem> problems = control::find_problems(status);
    const Duration waited = Instant::clock::now() - began;
    const bool known =
        std::ranges::all_of(status.managers,
                            [](const auto& manager) { return manager.heard.silence.has_value(); }) ||
        waited > control::kStalledAfter + kSettling;
    if (problems.empty() ? known : waited >= kSettling) return problems;
  }
}

int health(const Common& common) {
  Console console(common);
  const std::vector<control::Problem> problems = lasting_problems(console);
  std::vector<std::string> lines;
  for (const control::Problem& problem : problems) {
    lines.push_back(fmt::format("{}\n  {}", printable(problem.what), printable(problem.next)));
  }
  report(common, {{"healthy", problems.empty()}, {"problems", problems}},
         problems.empty() ? "Nothing needs an operator." : fmt::to_string(fmt::join(lines, "\n")));
  for (const cluster::Path& machine : cluster::machines_with_another_file(console.config)) {
    fmt::print(stderr, "tenure: {} has another cluster.toml; give a replacement this folder's\n",
               machine.string());
  }
  return problems.empty() ? 0 : 1;
}

const Command kHealth("health", "Say what needs an operator, and the next step; exit 0 only if nothing does",
                      health);

}  // namespace
}  // namespace tenure::cli
