// `tenure fence`, `tenure ban` and `tenure unban`.
#include <fmt/core.h>

#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

using Change = std::function<Task<control::ChangeOutcome>(control::Operator&, Head, Duration)>;

std::function<Action(CLI::App&)> on_one_host(const Change& change, const std::string& result) {
  return [=](CLI::App& app) -> Action {
    auto options = std::make_shared<ChangeOptions>();
    options->add_host(app);
    options->add_timeout(app);
    return [=](const Common& common) {
      Console console(common);
      const cluster::HostConfig& host = console.config.host(options->host);
      const control::ChangeOutcome outcome =
          console.loop.run(change(console.pool, host.head, options->timeout));
      return conclude(common, outcome, fmt::format("{} {}.", describe(host), result),
                      {{"head", host.head}, {"name", host.name}});
    };
  };
}

Task<control::ChangeOutcome> fence(control::Operator& pool, Head head, Duration timeout) {
  return pool.fence(head, FenceCause::kOperator, timeout);
}

// A running agent needs a moment to notice, and until then its workers would be told that they are banned.
Task<control::ChangeOutcome> unban(control::Operator& pool, Head head, Duration timeout) {
  control::ChangeOutcome outcome = co_await pool.unban(head, timeout);
  const auto is_back = [head](const control::DeviceStatus& device) {
    return device.heads.is_removed() || device.heads.of(head).tenancy.is_live();
  };
  for (int look = 0; outcome.complete() && look < 25; ++look) {
    const control::PoolStatus status = co_await pool.status(timeout);
    if (!status.unreached.empty() || std::ranges::all_of(status.devices, is_back)) break;
    co_await sleep(pool.runtime(), 20ms);
  }
  co_return outcome;
}

const Command kFence("fence", "Take all of a host's blocks; if it is running, it rejoins empty",
                     on_one_host(fence, "is fenced"));
const Command kBan("ban", "Fence a host and keep it off the pool",
                   on_one_host(&control::Operator::ban, "is fenced and banned"));
const Command kUnban("unban", "Let a banned host back", on_one_host(unban, "may attach"));

}  // namespace
}  // namespace tenure::cli
