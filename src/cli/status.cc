// `tenure status`: who holds how much, as the devices tell it.
#include <fmt/format.h>

#include "cli/change.h"
#include "cli/options.h"
#include "cluster/pids.h"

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

// Without its quotes, but with JSON's escapes, so that a worker's name cannot drive the terminal.
std::string text_of(const Json& value) {
  if (value.is_null()) return "-";
  const std::string line = to_line(value);
  return value.is_string() ? line.substr(1, line.size() - 3) : line.substr(0, line.size() - 1);
}

std::string notes_on(const Json& host) {
  std::vector<std::string> notes;
  if (!host["quota"].is_null()) notes.push_back("quota " + size_of(host["quota"]));
  if (host["offered"] != 0) notes.push_back(size_of(host["offered"]) + " offered");
  if (host["awaiting_sweep"] != 0) notes.push_back(size_of(host["awaiting_sweep"]) + " awaiting a sweep");
  if (host["in_grace"] == true) notes.emplace_back("its agent is restarting");
  if (!host["last_fence"].is_null()) notes.push_back("last fence: " + text_of(host["last_fence"]));
  return notes.empty() ? "" : fmt::format("  {}", fmt::join(notes, ", "));
}

void print_hosts(const Json& hosts) {
  size_t width = 4;
  for (const Json& host : hosts) width = std::max(width, text_of(host["name"]).size());
  fmt::print("\nHEAD  {:{}}  STATE    INCARNATION  {:>10}\n", "NAME", width, "HOLDS");
  for (const Json& host : hosts) {
    fmt::print("{:>4}  {:{}}  {:7}  {:>11}  {:>10}{}\n", text_of(host["head"]), text_of(host["name"]), width,
               text_of(host["state"]), text_of(host["incarnation"]), size_of(host["blocks"]), notes_on(host));
    for (const Json& worker : host["workers"]) {
      fmt::print("        {:{}}  {:>10}  {} (version {}{})\n", "slot " + text_of(worker["slot"]), width + 20,
                 size_of(worker["blocks"]), text_of(worker["name"]), text_of(worker["version"]),
                 worker["state"] == "live" ? "" : ", gone");
    }
  }
}

void print(const Json& status, const control::PoolStatus& pool) {
  fmt::print("{} in {} blocks: {} free, {} owned, {} offered\n", size_of(status["total"]), pool.total,
             free_in(status), size_of(status["owned"]), size_of(status["offered"]));
  if (pool.suspension() > 0s) {
    fmt::print("Nobody is fenced for silence for another {} s.\n", pool.suspension() / 1s);
  }
  for (const Json& device : status["devices"]) {
    const control::Heads& heads = pool.devices[device["index"]].heads;
    std::string state = "unreachable, and left out of these figures";
    if (heads.ok()) state = fmt::format("{} of {} free", free_in(device), size_of(device["total"]));
    if (device["state"] == "new") state = explain(Status::kNotReady);
    fmt::print("Device {} at {}: {}\n", text_of(device["index"]), text_of(device["address"]), state);
  }
  print_hosts(status["hosts"]);
}

int status(const Common& common) {
  Console console(common);
  const control::PoolStatus pool = console.status();
  Json status = control::summarize(console.config, pool);
  add_pids(status, cluster::read_pids(console.config.dir));
  if (common.json) {
    fmt::print("{}", to_line(status));
  } else {
    print(status, pool);
  }
  return 0;
}

const Command kStatus("status", "Show the pool, its hosts and their workers",
                      [](CLI::App& /*app*/) { return status; });

}  // namespace
}  // namespace tenure::cli
