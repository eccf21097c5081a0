// `tenure log` and `tenure events`: the devices' access logs, a record a line.
#include <fmt/core.h>

#include "core/base/text.h"
#include "tools/cli/log_place.h"
#include "tools/cli/log_search.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

struct LogOptions {
  bool rejected = false;
  bool all = false;
  std::optional<std::string> host;
  std::optional<unsigned> block;
  std::optional<unsigned> device;
  log::Query query;
};

void add_filters(CLI::App& app, LogOptions& options) {
  add_since(app, options.query);
  app.add_option("--head", options.host, "Only this host, by head or by name")->type_name("HOST");
  add_device(app, options.device);
}

// A host that has been removed from cluster.toml is still in the log, under its head.
Head head_of(const cluster::Config& config, const std::string& host) {
  const std::optional<unsigned> head = parse_number<unsigned>(trimmed(host));
  return head && *head < kMaxHeads ? static_cast<Head>(*head) : config.host(host).head;
}

int print(const Common& common, const LogOptions& options, log::Ring ring, bool (*keep)(const log::Record&)) {
  const cluster::Config config = cluster::load_config(common.dir);
  log::Query query = options.query;
  query.ring = ring;
  query.block = options.block;
  if (options.host) query.head = head_of(config, *options.host);
  std::optional<unsigned> only = options.device;
  if (options.block) {
    const unsigned home = raw(device_with(config, *options.block));
    if (only.value_or(home) != home) {
      throw std::invalid_argument(fmt::format("block {} is on device {}, not on device {}", *options.block,
                                              home, only.value_or(home)));
    }
    only = home;
  }
  const std::vector<DeviceIndex> devices = devices_of(config, only);
  int code = print_records(common, config, devices, query, keep);
  if (only) return code;
  const control::Policy policy = policy_if_known(config);
  for (DeviceIndex device{}; raw(device) < config.devices.size(); device = device + 1) {
    if (std::ranges::count(devices, device) > 0 || query.since == DeviceTime()) continue;
    if (!reaches_removal(policy, device, query.since, std::nullopt)) code = 1;
  }
  const std::vector<DeviceIndex> unlisted = policy.unlisted(config.devices.size());
  for (const DeviceIndex device : unlisted) note(device, kUnlisted);
  return unlisted.empty() ? code : 1;
}

// A slot is fenced whenever its worker leaves, which is news only if it still held blocks.
bool is_notable(const log::Record& event) {
  return event.op == Op::kFence || event.op == Op::kExpire ||
         (event.op == Op::kFenceSlot && event.length != 0);
}

int print_log(const Common& common, const LogOptions& options) {
  return print(common, options, options.rejected ? log::Ring::kRejections : log::Ring::kTraffic, nullptr);
}

int print_events(const Common& common, const LogOptions& options) {
  return print(common, options, log::Ring::kEvents, options.all ? nullptr : is_notable);
}

const Command kLog("log", "Print the access log", print_log, [](CLI::App& app, LogOptions& options) {
  add_filters(app, options);
  app.add_flag("--rejected", options.rejected, "Only what a device refused");
  add_count(app, "--block", options.block, "Only accesses to this block's data, and changes of its owner");
});

const Command kEvents("events", "List fences and losses of a device's memory, with what each cost",
                      print_events, [](CLI::App& app, LogOptions& options) {
                        add_filters(app, options);
                        app.add_flag("--all", options.all,
                                     "Also hosts attaching, and workers joining and leaving");
                      });

}  // namespace
}  // namespace tenure::cli
