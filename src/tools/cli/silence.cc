// `tenure silence`: shows, changes or suspends the time after which a silent host is fenced.
#include <fmt/core.h>

#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

struct SilenceOptions : ChangeOptions {
  std::optional<Duration> silence;
  std::optional<Duration> suspension;
};

int silence(const Common& common, const SilenceOptions& options) {
  Console console(common);
  control::ChangeOutcome outcome{.recorded = true, .saved = true};
  if (options.silence) {
    outcome = console.loop.run(console.pool.set_silence(*options.silence, options.timeout));
  } else if (options.suspension) {
    outcome = console.loop.run(console.pool.suspend_silence(*options.suspension, options.timeout));
  }
  if (!outcome.complete()) return conclude(common, outcome, "", {});

  const control::PoolStatus pool = console.status(options.timeout);
  const double seconds = pool.policy.pool.silence() / 1.0s;
  std::string text = fmt::format("A host is fenced after {} s of silence.", seconds);
  if (pool.suspension() > 0s) {
    text += fmt::format(" That is suspended for another {} s.", pool.suspension() / 1s);
  }
  return conclude(common, outcome, text, {{"silence_s", seconds}, {"suspended_s", pool.suspension() / 1.0s}});
}

void declare(CLI::App& app, SilenceOptions& options) {
  CLI::Option* time = add_time(app, "time", options.silence, "The new time, from 1s to 24h (at first: 3s)");
  CLI::Option* suspend =
      add_time(app, "--suspend", options.suspension, "Fence nobody for silence for this long, as in 10m")
          ->excludes(time);
  app.add_flag_callback(
         "--resume", [&options] { options.suspension = 0s; }, "End a suspension")
      ->excludes(time, suspend);
  options.add_timeout(app);
}

const Command kSilence("silence", "Show, change or suspend the time after which a silent host is fenced",
                       silence, declare);

}  // namespace
}  // namespace tenure::cli
