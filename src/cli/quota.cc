// `tenure quota`: shows or sets the most that a host may hold.
#include <fmt/core.h>

#include "base/text.h"
#include "cli/change.h"

namespace tenure::cli {
namespace {

struct Options : ChangeOptions {
  std::optional<std::string> size;
};

std::optional<BlockCount> parse_quota(const std::string& text) {
  if (lower_case(trimmed(text)) == "none") return std::nullopt;
  const uint64_t bytes = cluster::parse_size(text);
  return bytes == 0 ? 0 : cluster::whole_blocks(bytes);
}

int quota(const Common& common, const Options& options) {
  Console console(common);
  const cluster::HostConfig& host = console.config.host(options.host);
  std::optional<BlockCount> blocks;
  control::Outcome outcome{.recorded = true, .saved = true};
  if (options.size) {
    blocks = parse_quota(*options.size);
    outcome = console.loop.run(console.pool.set_quota(host.head, blocks, options.timeout));
  } else {
    blocks = console.status(options.timeout).policy.heads[host.head].limit();
  }
  const std::string limit =
      blocks ? fmt::format("may hold {} ({} blocks)", cluster::format_blocks(*blocks), *blocks)
             : "has no quota";
  return conclude(common, outcome, fmt::format("{} {}.", describe(host), limit),
                  {{"head", host.head}, {"name", host.name}, {"quota", or_null(blocks)}});
}

const Command kQuota("quota", "Show or set the most that a host may hold", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  options->add_host(app);
  app.add_option_function<std::string>(
         "size", [options](const std::string& size) { options->size = size; },
         "Such as 512GiB, or none. A lower quota refuses new claims and takes nothing away")
      ->type_name("SIZE");
  options->add_timeout(app);
  return [options](const Common& common) { return quota(common, *options); };
});

}  // namespace
}  // namespace tenure::cli
