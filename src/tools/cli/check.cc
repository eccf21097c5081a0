// `tenure check`: compares the table with what live workers say they hold.
#include "daemons/monitor/check.h"

#include <fmt/format.h>

#include "core/config/keys.h"
#include "tools/cli/change.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

using Json = nlohmann::json;
using monitor::LeakKind;

constexpr size_t kRunsShown = 8;

// A host's own key may read the table too, so its folder is enough to check that host.
Credential credential_for(const cluster::Config& config, std::optional<Head> only) {
  if (only && exists(cluster::head_key_file(config.keys, *only))) {
    const cluster::HeadKey key = config.head_key(*only);
    return {{.key_generation = key.generation, .head = *only, .role = Role::kAgent}, key.key};
  }
  try {
    return control::operator_credential(config.managers_key());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}\nOn a host, check that host with --head HOST.", error.what()));
  }
}

std::string describe(const cluster::Config& config, Head head, std::optional<Slot> slot) {
  return fmt::format("{} (head {}){}", config.name_of(head).value_or("an unlisted host"), raw(head),
                     slot ? fmt::format(" slot {}", raw(*slot)) : "");
}

std::string_view name_of(LeakKind kind) {
  if (kind == LeakKind::kForgotten) return "forgotten";
  return kind == LeakKind::kNoWorker ? "no-worker" : "unswept";
}

std::string explain(const monitor::Leak& leak) {
  if (leak.kind == LeakKind::kForgotten) {
    return fmt::format("The worker \"{}\" does not know of them. Restart it.", printable(leak.worker));
  }
  if (leak.kind == LeakKind::kNoWorker) {
    return "The agent has no worker in that slot. Restart the agent, or else fence the host.";
  }
  return "The host was fenced, and nobody has swept them. Start a manager.";
}

std::string list(const std::vector<monitor::Run>& runs) {
  std::vector<std::string> parts;
  for (const auto& [first, count] : std::span(runs).first(std::min(runs.size(), kRunsShown))) {
    parts.push_back(count == 1 ? std::to_string(first) : fmt::format("{}-{}", first, first + count - 1));
  }
  if (runs.size() > kRunsShown) parts.emplace_back("... (--json lists all)");
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string to_text(const cluster::Config& config, const monitor::Findings& findings) {
  std::string text = fmt::format("Blocks that their workers know of: {}\n", findings.confirmed);
  for (const monitor::Leak& leak : findings.leaks) {
    text += fmt::format("LEAK on {}, blocks: {} ({})\n  {}\n", describe(config, leak.head, leak.slot),
                        leak.blocks, list(leak.runs), explain(leak));
  }
  for (const monitor::Unasked& unasked : findings.unasked) {
    text += fmt::format("Could not ask {}, blocks: {}: {}\n  {}\n",
                        describe(config, unasked.head, unasked.slot), unasked.blocks, printable(unasked.why),
                        unasked.slot ? "See whether it is paused, or has stopped polling."
                                     : "Start its agent, and see whether the agent reaches the devices.");
  }
  for (const auto& [device, why] : findings.unreached) {
    text += fmt::format("Could not read device {}: {}\n", raw(device),
                        raw(device) < config.devices.size()
                            ? tenure::explain(why)
                            : "cluster.toml does not list it; bring that up to date");
  }
  if (findings.leaks.empty()) text += findings.complete() ? "No leaks.\n" : "The check is incomplete.\n";
  text.pop_back();
  return text;
}

Json to_json(const cluster::Config& config, const monitor::Findings& findings) {
  const auto common = [&config](const auto& entry) {
    return Json{
        {"head", entry.head}, {"host", or_null(config.name_of(entry.head))}, {"blocks", entry.blocks}};
  };
  Json all = {{"confirmed", findings.confirmed}, {"complete", findings.complete()}};
  all["leaks"] = all["unasked"] = all["unreachable"] = Json::array();
  for (const monitor::Leak& leak : findings.leaks) {
    Json& entry = all["leaks"].emplace_back(common(leak));
    entry.update({{"slot", leak.slot}, {"worker", leak.worker}, {"kind", name_of(leak.kind)}});
    for (const auto& [first, count] : leak.runs) entry["runs"].push_back({first, count});
  }
  for (const monitor::Unasked& unasked : findings.unasked) {
    all["unasked"]
        .emplace_back(common(unasked))
        .update({{"slot", or_null(unasked.slot)}, {"why", unasked.why}});
  }
  for (const auto& [device, why] : findings.unreached) all["unreachable"].push_back(device);
  return all;
}

int check(const Common& common, const std::optional<std::string>& host) {
  const cluster::Config config = cluster::load_config(common.dir);
  monitor::CheckOptions options;
  if (host) options.only = config.host(*host).head;
  net::Loop loop;  // it knows why links failed, so it outlives the report
  const monitor::Findings findings =
      monitor::check(loop, config, credential_for(config, options.only), options);
  report(common, to_json(config, findings), to_text(config, findings));
  return findings.leaks.empty() && findings.complete() ? 0 : 1;
}

const Command kCheck("check", "Compare the table with what workers hold, and name any leak", check,
                     [](CLI::App& app, auto& host) {
                       add_text(app, "--head", host, "Only this host, by name or head. Its own key is enough")
                           ->type_name("HOST");
                     });

}  // namespace
}  // namespace tenure::cli
