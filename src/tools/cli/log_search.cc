#include "tools/cli/log_search.h"

#include <unistd.h>

#include <csignal>

#include "core/base/system.h"
#include "device/log/line.h"
#include "device/log/text.h"
#include "device/log/writer.h"
#include "tools/cli/log_place.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

// False once nobody is reading, as after `| head`.
bool flush(fmt::memory_buffer& lines) {
  const bool written = fwrite(lines.data(), 1, lines.size(), stdout) == lines.size() && fflush(stdout) == 0;
  if (!written && errno != EPIPE) throw_errno("cannot write the output");
  clearerr(stdout);
  lines.clear();
  return written;
}

// Whether the device may have run before its log began, as when its machine was replaced. Nothing records
// when a device first ran, but one that is alone has run since the pool was founded, and others start about
// then.
bool began_late(const cluster::Config& config, const log::Search::Hit& start) {
  constexpr Duration kStartsApart = 60s;
  const DeviceTime founded(Duration(policy_if_known(config).founded));
  const Duration slack = config.devices.size() == 1 ? 0s : kStartsApart;
  return founded != DeviceTime() && start.gap_at - start.source->wall_lead > founded + slack;
}

// By an earlier release. Its log may then be a copy that was taken while the old server still served, and
// nothing records when that was.
bool was_moved(const cluster::Config& config, DeviceIndex device) {
  return policy_if_known(config).servers.at(raw(device)).counter() > 1;  // a first server names itself with 1
}

// What may be missing at a gap. Empty if nothing is.
std::string loss_at(const cluster::Config& config, const log::Search::Hit& hit, bool has_since) {
  if (hit.gap == log::Break::kDiskLost) return "its disk lost some records";
  if (hit.gap == log::Break::kOverrun) return "some records were trimmed before they were read";
  if (hit.gap == log::Break::kDamage) return "a damaged part of its log was skipped";
  if (hit.gap != log::Break::kNewMemory || !has_since) return "";
  if (hit.begins_log && began_late(config, hit)) {
    return fmt::format(
        "its log begins at {}, later than the pool; unless the device was new then, earlier "
        "records are missing",
        log::format_time(hit.gap_at));
  }
  if (hit.begins_log || !was_moved(config, hit.source->index)) return "";
  return fmt::format(
      "it has new memory from {}; if that was its move, the old server's last records may be missing",
      log::format_time(hit.gap_at));
}

bool has_log_here(const cluster::DeviceConfig& device) {
  return log::last_writer(device.log, device.first_block, device.blocks).has_value();
}

std::vector<std::string> names_by_head(const cluster::Config& config) {
  std::vector<std::string> names(kMaxHeads);
  for (const cluster::HostConfig& host : config.hosts) names[raw(host.head)] = host.name;
  return names;
}

std::map<Head, uint32_t> key_generations(const cluster::Config& config) {
  std::map<Head, uint32_t> generations;
  for (const auto& [head, policy] : policy_if_known(config).heads)
    generations[head] = policy.key_floor.value();
  for (const cluster::HostConfig& host : config.hosts) {
    try {
      generations.try_emplace(host.head, config.key_generation(host.head).value_or(0));
    } catch (const std::runtime_error&) {
      continue;  // a saved log is read with no key
    }
  }
  return generations;
}

}  // namespace

void add_since(CLI::App& app, log::Query& query) {
  const auto read = [&query](const std::string& typed) {
    try {
      query.since = log::parse_time(typed, std::chrono::system_clock::now());
      query.is_age = log::parse_age(typed).has_value();
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError("--since", error.what());
    }
  };
  app.add_option_function<std::string>("--since", read,
                                       "Only from then on: 10m, 2h, 03:15, 2027-01-05T03:15:00Z")
      ->type_name("WHEN");
}

void add_device(CLI::App& app, std::optional<unsigned>& device) {
  add_count(app, "--device", device, "Only this device (default: all)");
}

std::vector<DeviceIndex> devices_of(const cluster::Config& config, std::optional<unsigned> device) {
  if (device && *device >= config.devices.size()) {
    throw std::invalid_argument(
        fmt::format("there is no device {}; this pool's are 0 to {}", *device, config.devices.size() - 1));
  }
  std::vector<DeviceIndex> devices;
  for (unsigned index = 0; index < config.devices.size(); ++index) {
    const bool wanted =
        device ? *device == index : !config.devices[index].removed || has_log_here(config.devices[index]);
    if (wanted) devices.push_back(static_cast<DeviceIndex>(index));
    if (!wanted && !device) note(DeviceIndex{} + index, "not read: it was removed, and its log is not here");
  }
  return devices;
}

DeviceIndex device_with(const cluster::Config& config, PoolBlock block) {
  for (DeviceIndex index{}; raw(index) < config.devices.size(); index = index + 1) {
    const cluster::DeviceConfig& device = config.devices[raw(index)];
    if (block - device.first_block < device.blocks) return index;
  }
  throw std::invalid_argument(
      fmt::format("there is no block {}; this pool's are 0 to {}", block, config.blocks() - 1));
}

bool reaches_removal(const control::Policy& policy, DeviceIndex device, DeviceTime since,
                     std::optional<DeviceTime> log_end) {
  const std::optional<DeviceTime> until = policy.removed_at(raw(device));
  if (until && (until <= since || until <= log_end)) return true;
  const std::string ends =
      log_end ? "its log here ends at " + log::format_time(*log_end) : "its log is not here";
  note(
      device,
      until
          ? fmt::format("it was in the pool until {}, and {}, so records may be missing. Copy its log folder "
                        "from its machine, give a later --since, or ask each other device with --device",
                        log::format_time(*until), ends)
          : fmt::format("nothing shows when it was removed, so records may be missing. `tenure device remove "
                        "{} --force` records that it has left by now. For an earlier time, ask each other "
                        "device with --device, and this one without --since",
                        raw(device)));
  return false;
}

Searched search_logs(const cluster::Config& config, std::span<const DeviceIndex> devices,
                     const log::Query& query, const std::function<bool(const log::Search::Hit&)>& visit) {
  Searched searched;
  const bool has_since = query.since != DeviceTime();
  std::optional<std::map<Head, uint32_t>> generations;
  log::Search search(query, names_by_head(config), [&] {
    if (!generations) generations = key_generations(config);
    return *generations;
  });
  for (const DeviceIndex device : devices) {
    for (const std::string& folder : log::logs_set_aside(config.devices[raw(device)].log)) {
      note(device, "not searched: the earlier log in " + folder);
    }
    try {
      const log::Place place = find_log(config, device);
      searched.whole &= is_the_pools(device, place);
      const bool is_removed = config.devices[raw(device)].removed;
      const log::Search::Coverage coverage = search.add(device, place, is_removed);
      if (has_since && is_removed)
        searched.whole &= reaches_removal(policy_if_known(config), device, query.since, coverage.ends_at);
      if (!coverage.caught_up) note(device, "it seems to be stalled, so its newest records may be missing");
      searched.whole &= coverage.caught_up;
      if (coverage.kept_from) {
        note(device,
             fmt::format(
                 "its log has wrapped, so records from before {} are missing; a larger `log_size` keeps more",
                 log::format_time(*coverage.kept_from)));
        searched.kept_from = std::max(searched.kept_from, coverage.kept_from);
        searched.whole &= !has_since;
      }
    } catch (const std::runtime_error& error) {
      note(device, error.what());
      searched.whole = false;
    }
  }
  while (const auto hit = search.next()) {
    if (const std::string loss = loss_at(config, *hit, has_since); !loss.empty()) {
      note(hit->source->index, loss);
      searched.whole &= !has_since && hit->gap != log::Break::kDamage;
    }
    if (!visit(*hit)) break;
  }
  return searched;
}

int print_records(const Common& common, const cluster::Config& config, std::span<const DeviceIndex> devices,
                  const log::Query& query, bool (*keep)(const log::Record&)) {
  signal(SIGPIPE, SIG_IGN);
  const auto append = common.json ? log::append_json : log::append_text;
  const size_t enough = isatty(STDOUT_FILENO) != 0 ? 0 : 1 << 16;
  fmt::memory_buffer lines;
  const Searched searched = search_logs(config, devices, query, [&](const log::Search::Hit& hit) {
    if (hit.record != nullptr && (keep == nullptr || keep(*hit.record))) {
      append(lines, *hit.record, *hit.source);
    }
    if (hit.gap == log::Break::kNewMemory && !hit.begins_log) {
      if (query.ring == log::Ring::kEvents) {
        log::append_memory_loss(lines, hit.gap_at, hit.source->index, common.json);
      } else {
        note(hit.source->index, "it came back with empty memory at " + log::format_time(hit.gap_at));
      }
    }
    return lines.size() <= enough || flush(lines);
  });
  flush(lines);
  return searched.whole ? 0 : 1;
}

}  // namespace tenure::cli
