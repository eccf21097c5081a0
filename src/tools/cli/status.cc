// `tenure status`: who holds how much, as the devices tell it.
#include <fmt/format.h>

#include <thread>

#include "core/config/pids.h"
#include "tools/cli/change.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

using Json = nlohmann::json;

void add_pids(Json& status, const cluster::Pids& pids) {
  for (Json& host : status["hosts"]) host["pid"] = or_null(pids.agent(host["head"]));
  for (Json& device : status["devices"]) device["pid"] = or_null(pids.device(device["index"]));
  for (Json& manager : status["managers"]) manager["pid"] = or_null(pids.manager(manager["index"]));
}

std::string size_of(const Json& blocks) { return cluster::format_blocks(blocks.get<BlockCount>()); }
std::string free_in(const Json& space) { return cluster::format_part(space["free"], space["total"]); }

std::string seconds(const Json& time) { return fmt::format("{:.0f} s", time.get<double>()); }

std::string problem_of(const Json& daemon) {
  return daemon["problem"].is_null() ? "" : ". Not ready: " + printable(daemon["problem"]);
}

std::string notes_on(const Json& host) {
  std::vector<std::string> notes;
  if (host["state"] == "stalled") notes.push_back("not heard for " + seconds(host["silent_s"]));
  if (!host["pending_on"].empty()) {
    notes.push_back(fmt::format("may still use device {}",
                                fmt::join(host["pending_on"].get<std::vector<unsigned>>(), ", ")));
  }
  if (!host["problem"].is_null()) notes.push_back("not ready: " + printable(host["problem"]));
  if (!host["quota"].is_null()) notes.push_back("quota " + size_of(host["quota"]));
  if (host["weight"] != 1) notes.push_back(fmt::format("weight {}", host["weight"].get<unsigned>()));
  if (!host["share"].is_null()) notes.push_back("share " + size_of(host["share"]));
  if (host["wants_more"] == true) notes.emplace_back("wants more");
  if (host["offered"] != 0) notes.push_back(size_of(host["offered"]) + " offered");
  if (host["awaiting_sweep"] != 0) notes.push_back(size_of(host["awaiting_sweep"]) + " awaiting a sweep");
  if (host["in_grace"] == true) notes.emplace_back("its agent is restarting");
  if (!host["last_fence"].is_null()) notes.push_back("last fence: " + printable(host["last_fence"]));
  return notes.empty() ? "" : fmt::format("  {}", fmt::join(notes, ", "));
}

void print_hosts(const Json& hosts) {
  size_t width = 4;
  for (const Json& host : hosts) width = std::max(width, printable(host["name"]).size());
  fmt::print("\nHEAD  {:{}}  STATE    INCARNATION  {:>10}\n", "NAME", width, "HOLDS");
  for (const Json& host : hosts) {
    fmt::print("{:>4}  {:{}}  {:7}  {:>11}  {:>10}{}\n", printable(host["head"]), printable(host["name"]),
               width, printable(host["state"]), printable(host["incarnation"]), size_of(host["blocks"]),
               notes_on(host));
    for (const Json& worker : host["workers"]) {
      fmt::print("        {:{}}  {:>10}  {} (version {}{})\n", "slot " + printable(worker["slot"]),
                 width + 20, size_of(worker["blocks"]), printable(worker["name"]),
                 printable(worker["version"]), worker["state"] == "live" ? "" : ", gone");
    }
  }
}

void print_device(const Json& device) {
  std::string state = "unreachable, and left out of these figures";
  if (device["state"] == "serving" || device["state"] == "draining") {
    state = fmt::format("{} of {} free", free_in(device), size_of(device["total"]));
    if (device["backing_budget"] != 0) {
      state += fmt::format("; {} of {} backing memory used", cluster::format_size(device["backing_used"]),
                           cluster::format_size(device["backing_budget"]));
    }
  }
  if (device["state"] == "draining") state += ", draining";
  if (device["state"] == "removed") state = "removed";
  if (device["state"] == "new") state = explain(Status::kNotReady);
  if (!device["memory_lost_s_ago"].is_null()) {
    state += fmt::format("; it lost its memory {} ago", seconds(device["memory_lost_s_ago"]));
  }
  fmt::print("Device {} at {}: {}{}\n", printable(device["index"]), printable(device["address"]), state,
             problem_of(device));
}

void print_manager(const Json& manager) {
  fmt::print(
      "Manager {}: {}{}{}\n", printable(manager["index"]), printable(manager["state"]),
      manager["state"] == "stalled" ? " or stopped, not heard for " + seconds(manager["silent_s"]) : "",
      problem_of(manager));
}

void print(const Json& status) {
  fmt::print("{} in {} blocks: {} free, {} owned, {} offered\n", size_of(status["total"]),
             printable(status["total"]), free_in(status), size_of(status["owned"]),
             size_of(status["offered"]));
  if (status["suspended_s"] > 0) {
    fmt::print("Nobody is fenced for silence for another {}.\n", seconds(status["suspended_s"]));
  }
  std::ranges::for_each(status["devices"], print_device);
  std::ranges::for_each(status["managers"], print_manager);
  print_hosts(status["hosts"]);
}

Json read(Console& console) {
  control::PoolStatus pool;
  Json status = console.loop.run(control::read_summary(*console.view, control::Operator::kTimeout, &pool));
  console.require_a_device(pool);
  return status;
}

int status(const Common& common) {
  Console console(common);
  Json status = read(console);
  // When a device has just come back, it has not yet heard the hosts that were waiting for it.
  if (std::ranges::any_of(status["hosts"], [](const Json& host) { return host["state"] == "stalled"; })) {
    std::this_thread::sleep_for(500ms);
    status = read(console);
  }
  add_pids(status, cluster::read_pids(console.config.dir));
  if (common.json) {
    fmt::print("{}", to_line(status));
  } else {
    print(status);
  }
  return 0;
}

const Command kStatus("status", "Show the pool, its hosts and their workers",
                      [](CLI::App& /*app*/) { return status; });

}  // namespace
}  // namespace tenure::cli
