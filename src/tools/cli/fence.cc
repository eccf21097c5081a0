// `tenure fence`, `tenure ban` and `tenure unban`.
#include <fmt/core.h>

#include "control/pool/within.h"
#include "core/protocol/lease.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

int change_host(const Common& common, const ChangeOptions& options, auto change, std::string_view result) {
  Console console(common);
  const cluster::HostConfig& host = console.config.host(options.host);
  console.pool.insist_on(host);
  const control::ChangeOutcome outcome =
      console.loop.run(std::invoke(change, console.pool, host.head, options.timeout));
  return conclude(common, outcome, fmt::format("{} {}.", describe(host), result),
                  {{"head", host.head}, {"name", host.name}});
}

int fence(const Common& common, const ChangeOptions& options) {
  const auto change = [](control::Operator& pool, Head head, Duration timeout) {
    return pool.fence(head, FenceCause::kOperator, timeout);
  };
  return change_host(common, options, change, "is fenced");
}

Task<bool> sweep(control::Operator& pool, Head head, Duration timeout) {
  const control::PoolStatus status = co_await pool.status(timeout);
  for (size_t device = 0; device < status.devices.size(); ++device) {
    if (status.devices[device].heads.of(head).stale != 0) co_await pool.sweep(DeviceIndex{} + device, head);
  }
  co_return true;
}

// A banned host's agent may not sweep, and may be the only daemon that is left, now or in a moment.
Task<control::ChangeOutcome> ban_and_sweep(control::Operator& pool, Head head, Duration timeout) {
  control::ChangeOutcome outcome = co_await pool.ban(head, timeout);
  if (outcome.complete() || (outcome.recorded && !outcome.saved)) {
    Task<std::optional<bool>> sweeping =
        control::within(pool.runtime(), 2 * timeout + kSweepWaitsFor, sweep(pool, head, timeout));
    co_await sweeping;
  }
  co_return outcome;
}

int ban(const Common& common, const ChangeOptions& options) {
  return change_host(common, options, ban_and_sweep, "is fenced and banned");
}

// A running agent needs a moment to notice, and until then its workers would be told that they are banned.
Task<control::ChangeOutcome> unban_and_wait(control::Operator& pool, Head head, Duration timeout) {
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

int unban(const Common& common, const ChangeOptions& options) {
  return change_host(common, options, unban_and_wait, "may attach");
}

void declare(CLI::App& app, ChangeOptions& options) {
  app.add_option("host", options.host, "A host's name or head")->required()->type_name("HOST");
  options.add_timeout(app);
}

const Command kFence("fence", "Take all of a host's blocks; if it is running, it rejoins empty", fence,
                     declare);
const Command kBan("ban", "Fence a host and keep it off the pool", ban, declare);
const Command kUnban("unban", "Let a banned host back", unban, declare);

}  // namespace
}  // namespace tenure::cli
