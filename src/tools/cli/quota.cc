// `tenure quota`: shows or sets the most that a host may hold, and shows the hosts' fair shares.
#include <fmt/core.h>

#include "core/base/text.h"
#include "tools/cli/change.h"

namespace tenure::cli {
namespace {

struct QuotaOptions : ChangeOptions {
  std::optional<std::string> size;
  std::optional<std::string> default_size;
  bool force = false;
};

std::optional<BlockCount> parse_quota(const std::string& text) {
  if (lower_case(trimmed(text)) == "none") return std::nullopt;
  const uint64_t bytes = cluster::parse_size(text);
  return bytes == 0 ? 0 : cluster::whole_blocks(bytes);
}

std::string limit_in_words(std::optional<BlockCount> blocks) {
  return blocks ? fmt::format("may hold {} ({} blocks)", cluster::format_blocks(*blocks), *blocks)
                : "has no quota";
}

std::string default_in_words(std::optional<BlockCount> blocks) {
  return blocks ? fmt::format("A host with no quota of its own {}.", limit_in_words(blocks))
                : "There is no default quota.";
}

int set_default(const Common& common, const std::string& size, Duration timeout) {
  Console console(common);
  const std::optional<BlockCount> blocks = parse_quota(size);
  const control::ChangeOutcome outcome = console.loop.run(console.pool.set_default_quota(blocks, timeout));
  return conclude(common, outcome, default_in_words(blocks), {{"default_quota", or_null(blocks)}});
}

int list_all(const Common& common, Duration timeout) {
  Console console(common);
  const control::PoolStatus status = console.status(timeout);
  const std::optional<BlockCount> fallback =
      control::HeadPolicy{.quota = status.policy.default_quota}.limit();
  const auto size = [](std::optional<BlockCount> blocks) {
    return blocks ? cluster::format_blocks(*blocks) : "-";
  };
  constexpr std::string_view kRow = "{:<20} {:>10} {:>10} {:>6} {:>10}{}\n";
  std::string text = fmt::format(kRow, "HOST", "HOLDS", "QUOTA", "WEIGHT", "SHARE", "");
  nlohmann::json hosts = nlohmann::json::array();
  const control::Summary summary = control::summarize(console.config, status);
  for (const control::HostSummary& host : summary.hosts) {
    const nlohmann::json all = host;
    nlohmann::json& facts = hosts.emplace_back();
    for (const char* field : {"head", "name", "blocks", "quota", "weight", "share", "wants_more"})
      facts[field] = all[field];
    text += fmt::format(kRow, host.label(), size(host.blocks), size(host.quota), host.weight,
                        size(host.share), host.wants_more ? "  wants more" : "");
  }
  nlohmann::json unreachable = nlohmann::json::array();
  for (const control::Unreached& device : status.unreached) {
    unreachable.push_back(device.device);
    text += fmt::format("Device {} was not read, and is left out of these figures.\n", raw(device.device));
  }
  report(common,
         {{"hosts", hosts},
          {"default_quota", or_null(fallback)},
          {"complete", unreachable.empty()},
          {"recorded", true},
          {"unreachable", unreachable}},
         text + default_in_words(fallback));
  return unreachable.empty() ? 0 : 1;
}

int quota(const Common& common, const QuotaOptions& options) {
  if (options.default_size) return set_default(common, *options.default_size, options.timeout);
  if (options.host.empty() && !options.size) return list_all(common, options.timeout);
  Console console(common);
  if (options.force) console.pool.overrule_removals();
  const cluster::HostConfig& host = console.config.host(options.host);
  console.pool.insist_on(host);
  std::optional<BlockCount> blocks;
  control::ChangeOutcome outcome{.recorded = true, .saved = true};
  if (options.size) {
    blocks = parse_quota(*options.size);
    outcome = console.loop.run(console.pool.set_quota(host.head, blocks, options.timeout));
  }
  // With none of its own, the host has the default.
  if (!blocks && outcome.complete()) blocks = console.status(options.timeout).policy.limit(host.head);
  return conclude(common, outcome, fmt::format("{} {}.", describe(host), limit_in_words(blocks)),
                  {{"head", host.head}, {"name", host.name}, {"quota", or_null(blocks)}});
}

const Command kQuota(
    "quota", "Show or set the most that a host may hold", quota, [](CLI::App& app, QuotaOptions& options) {
      CLI::Option* host =
          app.add_option("host", options.host,
                         "A host's name or head. Without one, all hosts and their fair shares are shown")
              ->type_name("HOST");
      add_text(app, "size", options.size,
               "Such as 512GiB, or none. A lower quota refuses new claims and takes nothing by force")
          ->type_name("SIZE");
      add_text(app, "--default", options.default_size, "Set the quota of every host that has none of its own")
          ->type_name("SIZE")
          ->excludes(host);
      app.add_flag("--force", options.force,
                   "Even if the host's removal has begun, once that was interrupted");
      options.add_timeout(app);
    });

}  // namespace
}  // namespace tenure::cli
